"""A disk that still accepts the probes' single bytes."""

import pytest

from secagg.coordinator.ingest.staging import Staging
from secagg.coordinator.replication import BlobReplicator
from secagg.errors import UnavailableError
from tests.deterministic.environment import get_process_loop
from tests.deterministic.federation import Layout
from tests.deterministic.test_base_changes import set_base, write_model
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


def test_leader_without_space_for_a_larger_base_accepts_it(monkeypatch):
    def fail_on_leader(method_name, is_base):
        method = getattr(BlobReplicator, method_name)

        async def call_or_fail(blobs, *arguments):
            if get_process_loop().machine is world.leader and is_base(arguments[0]):
                raise UnavailableError("No space left on device")
            return await method(blobs, *arguments)

        monkeypatch.setattr(BlobReplicator, method_name, call_or_fail)

    with open_world(0, Layout(round_seconds=120, back_to_back=False)) as world:
        world.wait_for_version(1, 120)
        fail_on_leader("load_blob", lambda blob: blob.size > MODEL_BYTES)
        fail_on_leader("receive_blob", lambda attempt: attempt == 0)

        assert set_base(world, write_model(world, MODEL_BYTES)) == 2
