"""A site's checks of its own shares and masked words, which nobody else can attribute to it.

The coordinator sees only that a sum is corrupt. A site with faulty memory, a faulty processor or a
faulty build finds its error here and withdraws, which names it. The checks of an upload repeat the
kernel's work with the portable backend, so they run only after a sum has failed its checksum.
"""

import numpy as np
from numpy.typing import NDArray

from secagg.errors import SecaggError
from secagg.protocol.kernel import CHECKSUM_PRIME, library
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.wire import BytesLike


class SelfCheckError(SecaggError):
    def __init__(self, result_name: str) -> None:
        super().__init__(
            f"a second computation shows that its {result_name} are corrupt; test this machine's "
            "memory and processor, and reinstall secagg"
        )


def verify_masks(
    words: NDArray[np.uint32], integers: NDArray[np.int64], word_offset: int, seeds: MaskSeeds
) -> None:
    expected_words = integers.astype(np.uint32)
    library.add_masks(expected_words, word_offset, seeds.added, seeds.subtracted)
    if not np.array_equal(words, expected_words):
        raise SelfCheckError("masked words")


def verify_checksum(
    checksum: int, integers: NDArray[np.int64], index_offset: int, seed: bytes
) -> None:
    if (checksum - library.compute_checksum(integers, index_offset, seed)) % CHECKSUM_PRIME:
        raise SelfCheckError("checksums")


def verify_packing(packed: BytesLike, words: NDArray[np.uint32], width: int) -> None:
    if packed != library.pack_words(words, width):
        raise SelfCheckError("packed words")
