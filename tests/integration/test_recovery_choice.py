"""An operator who follows the refusals of `recover` keeps the newest version."""

import pytest
from msgspec.structs import replace

from secagg.cluster.guarded_disk import GuardedDisk
from tests.support.commands import run_command
from tests.support.corruption import flip_bit
from tests.support.replica_group import Replica, wait_until

EARLY_VALUE = b"e" * 2000


def damage_disk(disk, damage):
    [log_path] = disk.etcd_directory.glob("member/wal/*.wal")
    offset = (log_path.read_bytes().index(EARLY_VALUE) // 512 + 1) * 512
    if damage == "guard_bit":
        flip_bit(disk.path / "guard.json", 100)
    elif damage == "log_bit":
        flip_bit(log_path, offset)
    else:
        with log_path.open("r+b") as file:
            file.seek(0 if damage == "log_header" else offset)
            file.write(bytes(512))


@pytest.mark.parametrize("first_choice", ["newer", "older"])
@pytest.mark.parametrize("damage", ["guard_bit", "log_bit", "log_sector", "log_header"])
@pytest.mark.parametrize("damaged_disk", ["newer", "older"])
def test_refusals_lead_to_the_newest_version(create_deployment, damaged_disk, damage, first_choice):
    deployment = create_deployment(replica_count=3)
    cluster = deployment.cluster
    newer, _, older = (Replica(node.path) for node in cluster.nodes.values())
    for name in cluster.nodes:
        deployment.wait_until_complete(name)
    older.write_value("early", EARLY_VALUE)
    cluster.stop_nodes("replica-3")
    state = older.read_guard_state()  # As after a kill: more uncounted entries than lost versions.
    GuardedDisk(older.directory).write_state(replace(state, log_index=state.log_index - 2))
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.wait_until_complete("replica-1")
    wait_until(lambda: newer.read_guard_state().version_count == 2, "the version is counted")
    newer.call_gateway(lambda gateway: gateway.call_method("maintenance/hash", {}))  # Flushes.
    cluster.stop_nodes("replica-1", "replica-2")
    damage_disk(GuardedDisk((newer if damaged_disk == "newer" else older).directory), damage)

    if first_choice == "older":
        cluster.start_nodes("replica-1")
        newer.wait_for_reason("unreachable")
        result = run_command("coordinator", "recover", older.path, "--yes", expected_exit_code=None)
        assert result.returncode
        cluster.stop_nodes("replica-1")
    cluster.start_nodes("replica-3")
    older.wait_for_reason("unreachable")
    run_command("coordinator", "recover", newer.path, "--yes")

    cluster.start_nodes("replica-1")
    assert deployment.get_status().head_version == 1
