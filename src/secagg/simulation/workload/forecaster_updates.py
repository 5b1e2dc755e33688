"""Updates from real training of the demand forecaster.

A site changes few embedding rows, so an update is kept as its changed values. It is saved to a
file, from which a restarted site and the oracle read it instead of training again.
"""

import secrets
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from safetensors.numpy import load_file, save_file

from secagg.forecaster import ForecasterConfig, create_model, generate_site_data, train_model
from secagg.protocol.vector.model import Model, Segment
from secagg.protocol.vector.signs import ALL_SIGNS
from secagg.simulation.workload.scenario import Scenario


class SparseUpdate:
    """Implements `protocol.update.Update`. `indexes` are ascending flat vector indexes."""

    def __init__(self, arrays: Mapping[str, NDArray[Any]], sample_count: int) -> None:
        self._indexes, self._values = arrays["indexes"], arrays["values"]
        self.sample_count = sample_count
        self.magnitudes: Sequence[float] = arrays["magnitudes"].tolist()
        self.norms: Sequence[float] = arrays["norms"].tolist()
        self.signs = [ALL_SIGNS] * len(self.norms)
        self.metrics: Mapping[str, float] = {"loss": float(arrays["loss"][0])}

    def read_segment(self, segment: Segment, output: NDArray[np.float64]) -> None:
        offset = segment.vector_offset
        start, stop = np.searchsorted(
            self._indexes, (offset, offset + segment.stop - segment.start)
        )
        output[:] = 0
        output[self._indexes[start:stop] - offset] = self._values[start:stop]


class ForecasterSource:
    def __init__(self, scenario: Scenario, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._table, self._directory = scenario.model, directory
        self._config = ForecasterConfig.for_parameter_count(
            scenario.model.parameters, scenario.federation.sites, scenario.job_seed
        )

    def create_initial_model(self) -> dict[str, NDArray[Any]]:
        return create_model(self._config)

    def create_update(
        self, model: Model, base_version: int, site_index: int, sample_count: int
    ) -> SparseUpdate:
        path = self._directory / f"{base_version}-{site_index}.safetensors"
        if not path.exists():
            temporary_path = path.with_name(secrets.token_hex(8))
            save_file(self._train(model, base_version, site_index, sample_count), temporary_path)
            temporary_path.replace(path)
        return SparseUpdate(load_file(path), sample_count)

    def _train(
        self, model: Model, base_version: int, site_index: int, sample_count: int
    ) -> dict[str, NDArray[Any]]:
        base = {
            tensor.name: model.get_values(index).reshape(tensor.shape)
            for index, tensor in enumerate(model.tensors)
        }
        data = generate_site_data(self._config, site_index, sample_count)
        # The records are synthetic, and every stocked row is shared to load the encoding.
        trained, loss = train_model(base, data, base_version, data.training.item_ids)
        indexes, values = [], []
        for tensor in model.tensors:
            before, after = base[tensor.name].ravel(), trained[tensor.name].ravel()
            changed = np.flatnonzero(before != after)
            indexes.append(tensor.vector_offset + changed)
            difference = after[changed].astype(np.float64) - before[changed]
            values.append(difference * self._table.get_multiplier(base_version))
        return {
            "indexes": np.concatenate(indexes),
            "values": np.concatenate(values),
            "magnitudes": np.array([np.abs(part).max(initial=0.0) for part in values]),
            "norms": np.array([np.linalg.norm(part) for part in values]),
            "loss": np.array([loss]),
        }
