"""A scenario's frozen part, and the cache in which a simulated site receives it."""

import math

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from secagg.errors import ProtocolError
from secagg.protocol.wire import BlobRef
from secagg.simulation.workload.scenario import Scenario


def create_frozen_tensors(scenario: Scenario) -> dict[str, NDArray[np.float32]]:
    if not (size := scenario.model.frozen_parameters):
        return {}
    generator = np.random.default_rng(scenario.job_seed)
    return {"frozen": generator.standard_normal(size, dtype=np.float32)}


def must_download_frozen_part(scenario: Scenario, site_index: int) -> bool:
    """Select evenly spaced sites."""
    fraction = scenario.model.frozen_download_fraction
    return math.floor(fraction * (site_index + 1)) > math.floor(fraction * site_index)


class SimulatedFrozenCache:
    """Implements `FrozenCache` for one site. It hashes every byte, and stores none.

    It outlives a restart of the site, as a disk does. A job has only one frozen part.
    """

    def __init__(self, *, is_preloaded: bool) -> None:
        self._is_preloaded = is_preloaded
        self._size = 0
        self._hasher = blake3()

    def get_downloaded_size(self, blob: BlobRef) -> int:
        return blob.size if self._is_preloaded else self._size

    def append_download(self, blob: BlobRef, data: bytes) -> None:
        self._size += len(data)
        self._hasher.update(data)

    def delete_other_parts(self, kept_blob: BlobRef | None) -> None:
        pass

    def load_part(self, blob: BlobRef) -> None:
        if not self._is_preloaded and self._hasher.digest() != blob.digest:
            self._size = 0
            self._hasher = blake3()
            raise ProtocolError(f"the frozen part does not match digest {blob.digest.hex()}")
