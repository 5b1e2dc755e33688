"""Damage to an index, an attempt record, a log entry or a guard state hides no intact record."""

import contextlib
import os
import sqlite3

import pytest
from msgspec.structs import replace

from secagg.cluster.data_replacement import list_archives
from secagg.cluster.etcd_wal import read_log_position
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.protocol.rounds.state import get_attempt_key, get_audit_key, get_version_key
from tests.administration.test_interruptions import write_record
from tests.administration.test_state_rebuild import corrupt_record, read_row_ids
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.corruption import flip_bit
from tests.support.replica_group import (
    Replica,
    create_replicas,
    has_exited,
    start_replicas,
    wait_until,
    wait_until_serving,
)

SHORT_SCRUB_PREAMBLE = "import secagg.cluster.sqlite_scrub as m; m.SCRUB_INTERVAL_SECONDS = 0.1"


def damage_index_key(node, key):
    """Make the index entry sort after its range, so that a scan ends there."""
    with contextlib.closing(sqlite3.connect(node.sqlite_path)) as connection:
        query = "SELECT rootpage FROM sqlite_master WHERE type = 'index' AND tbl_name = 'records'"
        [(page,)] = connection.execute(query)
    with node.sqlite_path.open("r+b") as file:
        offset = file.read().index(key.encode(), (page - 1) * 4096, page * 4096)
        os.pwrite(file.fileno(), b"secagg/z", offset)


@pytest.mark.parametrize("is_restored", [False, True])
def test_damaged_index_hides_no_command(create_deployment, tmp_path, is_restored):
    deployment = create_deployment()
    [(name, node)] = deployment.cluster.nodes.items()
    run_command("backup", deployment.path, tmp_path / "backup", "--timeout", 90)
    for max_versions in range(2, 10):
        deployment.change_settings(max_versions=max_versions)
    expected_records = read_json_output("audit", deployment.path)
    deployment.cluster.stop_nodes(name)
    damage_index_key(node, get_audit_key(expected_records[1]["sequence_number"]))

    if is_restored:
        run_command("restore", tmp_path / "backup", node.path, "--yes")
    deployment.cluster.start_nodes(name)

    assert read_json_output("audit", deployment.path, "--timeout", 90) == expected_records


def test_running_replica_stops_its_children_to_rebuild_its_index(tmp_path):
    with create_replicas(tmp_path, 1) as [replica]:
        node = replica.directory
        write_record(node, key := get_audit_key(1), b"value")
        start_replicas(replica, preamble=SHORT_SCRUB_PREAMBLE)
        child = replica.find_process("sleep")

        damage_index_key(node, key)

        wait_until(lambda: list_archives(node), "the store is replaced")
        assert has_exited(child)
        wait_until_serving(replica)
        assert list(read_row_ids(node)) == [key]


def test_restart_repairs_a_corrupt_version_record(create_deployment):
    deployment = create_deployment(max_versions=2)
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.start_training()
    deployment.wait_for_version(2)
    deployment.cluster.stop_nodes(name)
    corrupt_record(node, get_version_key(1))

    deployment.cluster.start_nodes(name)

    assert read_json_output("model", "verify", deployment.path, "--timeout", 90)["model_count"] == 3


def test_corrupt_attempt_record_costs_no_other_one(create_deployment):
    deployment = create_deployment(max_versions=2)
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.start_training()
    deployment.wait_for_version(2)
    first, *expected_records = deployment.list_attempts()
    deployment.cluster.stop_nodes(name)
    corrupt_record(node, get_attempt_key(first.attempt))
    deployment.cluster.start_nodes(name)
    deployment.get_status()

    output = run_command("status", deployment.path, expected_exit_code=None).stdout

    assert "no leader answers" not in output
    assert deployment.list_attempts() == expected_records


def test_recover_prefers_a_later_disk_whose_guard_state_is_corrupt(create_deployment):
    deployment = create_deployment(replica_count=3)
    cluster = deployment.cluster
    damaged, _, lagging = replicas = [Replica(node.path) for node in cluster.nodes.values()]
    deployment.get_status()
    damaged.read_value("absent")  # The member catches up before it answers.
    cluster.stop_nodes(*cluster.nodes)
    run_command("coordinator", "recover", damaged.path, "--yes")  # The generation is no longer 0.
    generation = damaged.read_guard_state().generation
    cluster.start_all_nodes()
    wait_until(
        lambda: all(
            (state.generation, state.voter_count) == (generation, len(replicas)) and state.revision
            for state in map(Replica.read_guard_state, replicas)
        ),
        "every replica has rejoined as a voter",
    )
    for name in cluster.nodes:
        deployment.wait_until_complete(name)
    lagging_log = GuardedDisk(lagging.directory).etcd_directory
    cluster.stop_nodes("replica-3")
    # As after a checkpoint: each uncounted entry could otherwise be a version.
    state = replace(lagging.read_guard_state(), log_index=read_log_position(lagging_log)[1])
    GuardedDisk(lagging.directory).write_state(state)
    deployment.change_settings(paused=False)
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.wait_until_complete("replica-1")
    cluster.stop_nodes("replica-1", "replica-2")
    flip_bit(GuardedDisk(damaged.directory).path / "guard.json", 100)
    cluster.start_nodes("replica-1")
    damaged.wait_for_reason("unreachable")

    output = read_error_output("coordinator", "recover", lagging.path, "--yes")

    assert "replica-1 has lost its guard.json" in output
    cluster.stop_nodes("replica-1")
    cluster.start_nodes("replica-3")
    lagging.wait_for_reason("unreachable")
    run_command("coordinator", "recover", damaged.path, "--yes")
    cluster.start_nodes("replica-1")
    assert deployment.get_status().head_version == 1


def test_recover_uses_the_database_after_a_corrupt_log_entry(create_deployment):
    deployment = create_deployment(replica_count=3)
    cluster = deployment.cluster
    damaged, _, lagging = (Replica(node.path) for node in cluster.nodes.values())
    for name in cluster.nodes:
        deployment.wait_until_complete(name)
    lagging.read_value("absent")  # The member catches up before it answers.
    cluster.stop_nodes("replica-3")
    damaged.write_value("early", b"e" * 100)
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.wait_until_complete("replica-1")
    wait_until(lambda: damaged.read_guard_state().version_count == 2, "the version is counted")
    damaged.call_gateway(lambda gateway: gateway.call_method("maintenance/hash", {}))  # Flushes.
    cluster.stop_nodes("replica-1", "replica-2")
    [path] = GuardedDisk(damaged.directory).etcd_directory.glob("member/wal/*.wal")
    flip_bit(path, path.read_bytes().index(b"e" * 100))
    cluster.start_nodes("replica-1")
    damaged.wait_for_reason("unreachable")
    output = read_error_output("coordinator", "recover", lagging.path, "--yes")
    assert "replica-1 has a more recent disk" in output
    cluster.stop_nodes("replica-1")

    run_command("coordinator", "recover", damaged.path, "--yes")

    cluster.start_all_nodes()
    assert deployment.get_status().head_version == 1
