"""A synthetic model, and Gaussian updates that are generated block by block.

A block of an update is the sum of two slices of one random pool, scaled for its tensor. All sites
share the first slice, which is the common component. Offsets are drawn for each block, so an
average of updates has no period that a compressor could exploit.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.vector.model import Model, Segment
from secagg.protocol.vector.signs import ALL_SIGNS
from secagg.simulation.workload.population import Stream, apportion_total, create_generator
from secagg.simulation.workload.scenario import Scenario

BLOCK_SIZE = 2**16
_POOL_SIZE = 2**19
_DEFAULT_TENSOR_COUNT = 8
_WEIGHT_STANDARD_DEVIATION = 0.05


class SyntheticSource:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        generator = create_generator(scenario.job_seed, Stream.POOL)
        self._pool = generator.standard_normal(_POOL_SIZE + BLOCK_SIZE) * math.sqrt(0.5)

    def create_initial_model(self) -> dict[str, NDArray[np.float32]]:
        """Return tensors with log-normally distributed sizes."""
        generator, table = (
            create_generator(self._scenario.job_seed, Stream.MODEL),
            self._scenario.model,
        )
        tensor_count = table.tensors or min(_DEFAULT_TENSOR_COUNT, table.parameters)
        weights = generator.lognormal(sigma=1.5, size=tensor_count)
        sizes = 1 + apportion_total(table.parameters - tensor_count, weights)
        return {
            f"tensor_{index:04d}": generator.standard_normal(size, dtype=np.float32)
            * np.float32(_WEIGHT_STANDARD_DEVIATION)
            for index, size in enumerate(sizes)
        }

    def create_update(
        self, model: Model, base_version: int, site_index: int, sample_count: int
    ) -> "SyntheticUpdate":
        seed, table = self._scenario.job_seed, self._scenario.model
        low, high = np.log(table.scale_range)
        scale_generator = create_generator(seed, Stream.UPDATE_SCALES)
        scales = np.exp(scale_generator.uniform(low, high, len(model.tensors)))
        scales *= table.get_multiplier(base_version)
        block_count = math.ceil(model.parameter_count / BLOCK_SIZE)
        common_generator = create_generator(seed, Stream.COMMON_UPDATE, base_version)
        site_generator = create_generator(seed, Stream.SITE_UPDATE, base_version, site_index)
        return SyntheticUpdate(
            self._pool,
            [
                Segment(index, 0, tensor.size, tensor.vector_offset)
                for index, tensor in enumerate(model.tensors)
            ],
            scales.tolist(),
            common_generator.integers(_POOL_SIZE, size=block_count),
            site_generator.integers(_POOL_SIZE, size=block_count),
            sample_count,
        )


class SyntheticUpdate:
    """Implements `protocol.update.Update`. It holds no reference to the model."""

    def __init__(
        self,
        pool: NDArray[np.float64],
        tensor_segments: Sequence[Segment],
        scales: Sequence[float],
        common_offsets: NDArray[np.int64],
        site_offsets: NDArray[np.int64],
        sample_count: int,
    ) -> None:
        self._pool, self._tensor_segments, self._scales = pool, tensor_segments, scales
        self._common_offsets, self._site_offsets = common_offsets, site_offsets
        self.sample_count = sample_count
        self.signs = [ALL_SIGNS] * len(scales)
        self.metrics: Mapping[str, float] = {"loss": 1 / (1 + math.log(sample_count))}

    @property
    def magnitudes(self) -> Sequence[float]:
        return self._measurements[0]

    @property
    def norms(self) -> Sequence[float]:
        return self._measurements[1]

    @cached_property
    def _measurements(self) -> tuple[list[float], list[float]]:
        buffer = np.empty(BLOCK_SIZE)
        magnitudes, norms = [], []
        for segment, scale in zip(self._tensor_segments, self._scales, strict=True):
            largest = square_sum = 0.0
            for _, common, own in self._iterate_blocks(segment):
                values = np.add(common, own, out=buffer[: len(own)])
                largest = max(largest, values.max(), -values.min())
                square_sum += np.dot(values, values)
            magnitudes.append(float(largest * scale))
            norms.append(math.sqrt(square_sum) * scale)
        return magnitudes, norms

    def read_segment(self, segment: Segment, output: NDArray[np.float64]) -> None:
        for offset, common, own in self._iterate_blocks(segment):
            values = np.add(common, own, out=output[offset : offset + len(own)])
            values *= self._scales[segment.tensor_index]

    def _iterate_blocks(
        self, segment: Segment
    ) -> Iterator[tuple[int, NDArray[np.float64], NDArray[np.float64]]]:
        """Yield the offset within `segment` and the two pool slices of each block."""
        offset, size = 0, segment.stop - segment.start
        while offset < size:
            block_index, start = divmod(segment.vector_offset + offset, BLOCK_SIZE)
            length = min(BLOCK_SIZE - start, size - offset)
            common = self._pool[self._common_offsets[block_index] + start :][:length]
            own = self._pool[self._site_offsets[block_index] + start :][:length]
            yield offset, common, own
            offset += length
