import numpy as np
from numpy.typing import NDArray

def list_variants() -> list[str]: ...
def add_masks(
    variant: str,
    words: NDArray[np.uint32],
    word_offset: int,
    added_seeds: bytes,
    subtracted_seeds: bytes,
    /,
) -> None: ...
def compute_checksum(
    variant: str, values: NDArray[np.int64], index_offset: int, seed: bytes, /
) -> int: ...
def pack_words(variant: str, words: NDArray[np.uint32], width: int, /) -> bytes: ...
def add_packed(
    variant: str,
    words: NDArray[np.uint32],
    packed: memoryview,
    width: int,
    shift: int,
    /,
) -> None: ...
def compute_grid_indexes(
    variant: str,
    indexes: NDArray[np.int32],
    values: NDArray[np.float32],
    step: float,
    max_multiple: int,
    /,
) -> None: ...
def compute_grid_values(
    variant: str,
    values: NDArray[np.float32],
    indexes: NDArray[np.int32],
    step: float,
    max_multiple: int,
    /,
) -> None: ...
def apply_grid_codes(
    variant: str,
    values: NDArray[np.float32],
    codes: NDArray[np.uint32],
    step: float,
    max_multiple: int,
    /,
) -> None: ...
def subtract_values(
    variant: str,
    differences: NDArray[np.float64],
    minuends: NDArray[np.float32],
    subtrahends: NDArray[np.float32],
    /,
) -> None: ...
def measure_changes(
    variant: str, minuends: NDArray[np.float32], subtrahends: NDArray[np.float32], /
) -> tuple[float, float, float, float]: ...
def round_values(
    variant: str,
    integers: NDArray[np.int64],
    values: NDArray[np.float64],
    offsets: NDArray[np.int16],
    /,
) -> None: ...
