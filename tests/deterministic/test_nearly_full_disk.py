"""A disk that still accepts the probes' single bytes."""

import pytest

from secagg.coordinator.ingest.staging import Staging
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

MODEL_BYTES = 2**12


@pytest.mark.parametrize(
    ("free_size", "staged_size", "expected_names"),
    [
        (MODEL_BYTES // 2, 0, {"replica-2"}),
        (MODEL_BYTES // 2, MODEL_BYTES, set()),
        (2 * MODEL_BYTES, 0, set()),
    ],
)
def test_node_without_space_for_a_model_counts_as_lost(
    monkeypatch, free_size, staged_size, expected_names
):
    def get_free_size(staging):
        if "replica-2" not in staging._directory.parts:
            return 2**40
        (run_directory := staging._directory / "999").mkdir(exist_ok=True)
        (run_directory / "0").write_bytes(bytes(staged_size))
        return free_size

    layout = Layout(parameter_count=MODEL_BYTES // 4, round_seconds=120, back_to_back=False)
    with open_world(0, layout) as world:
        world.wait_for_version(1, 120)
        world.degraded_names.clear()
        monkeypatch.setattr(Staging, "get_free_size", get_free_size)
        world.run_for(40)
        assert world.degraded_names == expected_names
