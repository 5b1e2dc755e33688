"""Damage to a running replica's ledger or etcd, and reads from a replica without a quorum."""

import json
import shutil

import pytest

from secagg.protocol.rounds.state import get_attempt_key, get_version_key
from secagg.storage.ledger.directory import open_node_ledger
from tests.integration.base_case import ALL_SITES, assert_version
from tests.integration.test_corrupt_state import (
    AUDIT_PREFIX,
    continue_training,
    read_history,
    train_and_stop,
    wait_for_whole_ledgers,
)
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.ledger_files import destroy_files, find_entry_paths
from tests.support.replica_group import wait_until


def read_files(paths):
    return [path.exists() and path.read_bytes() for path in paths]


@pytest.mark.parametrize(("replica_count", "copy_count"), [(1, 1), (3, 2)])
def test_running_replica_repairs_its_ledger(create_deployment, replica_count, copy_count):
    deployment, history = train_and_stop(create_deployment, replica_count)
    deployment.cluster.start_all_nodes()
    wait_for_whole_ledgers(deployment)
    node = deployment.cluster.nodes[deployment.get_status().leader]
    damages = {get_version_key(0): "deletion", get_version_key(1): "bits", AUDIT_PREFIX: "sector"}
    paths = {key: find_entry_paths(node, key)[:copy_count] for key in damages}
    contents = {key: read_files(paths[key]) for key in damages}

    for key, damage in damages.items():
        destroy_files(paths[key], damage)

    assert read_history(deployment) == history
    wait_until(lambda: contents == {key: read_files(paths[key]) for key in damages}, "it repairs")


def test_entry_without_any_copy_is_reported_until_a_backup_supplies_it(create_deployment, tmp_path):
    deployment, history = train_and_stop(create_deployment, 1)
    [node] = deployment.cluster.nodes.values()
    deployment.cluster.start_all_nodes()
    run_command("backup", deployment.path, tmp_path / "backup", "--timeout", 90)
    first, *other_attempts = history[-1]
    paths = find_entry_paths(node, get_attempt_key(first.attempt))

    def read_status():
        return run_command("status", deployment.path, expected_exit_code=None).stdout

    destroy_files(paths)

    assert deployment.list_attempts() == other_attempts
    wait_until(lambda: paths[0].name in read_status(), "the status names the entry")
    assert "no leader answers" not in read_status()
    run_command("coordinator", "copy-files", tmp_path / "backup", node.path)
    wait_until(lambda: paths[0].name not in read_status(), "the entry is repaired")
    assert read_history(deployment) == history


@pytest.mark.parametrize("is_leader", [True, False])
def test_corrupt_etcd_database_costs_nothing(create_deployment, is_leader):
    deployment, history = train_and_stop(create_deployment, 3)
    cluster = deployment.cluster
    cluster.start_all_nodes()
    wait_for_whole_ledgers(deployment)
    leader = deployment.get_status().leader
    node = next(node for name, node in cluster.nodes.items() if (name == leader) == is_leader)
    [path] = node.data_directory.glob("**/member/snap/db")
    wait_until(lambda: b"signed_policy" in path.read_bytes(), "etcd has written its database")

    with path.open("r+b") as file:  # etcd reads the file through a mapping.
        content = file.read().replace(b"signed_policy", b"signed_polic?")
        file.seek(0)
        file.write(content)

    assert read_history(deployment) == history
    continue_training(deployment)


def test_replica_without_a_quorum_serves_reads_and_backups(create_deployment, tmp_path):
    deployment, _ = train_and_stop(create_deployment, 3)

    deployment.cluster.start_nodes("replica-3")

    assert read_json_output("model", "verify", deployment.path, "--timeout", 90)["model_count"] == 3
    report = read_json_output("backup", deployment.path, tmp_path / "backup", "--timeout", 20)
    assert report["head_version"] == 2
    assert "no leader" in read_error_output("resume", deployment.path, "--timeout", 1)
    deployment.cluster.start_all_nodes()
    continue_training(deployment)


def test_stale_replica_without_a_quorum_shows_no_client_an_older_version(
    create_deployment, tmp_path
):
    deployment, _ = train_and_stop(create_deployment, 3)
    cluster = deployment.cluster
    unused_directory = shutil.copytree(deployment.path / "operator", tmp_path / "operator")
    cluster.start_all_nodes()
    wait_for_whole_ledgers(deployment)
    cluster.stop_nodes("replica-3")
    continue_training(deployment)
    cluster.stop_nodes(*cluster.nodes)

    cluster.start_nodes("replica-3")

    result = run_command("model", "list", unused_directory, "--json", "--timeout", 90)
    assert len(json.loads(result.stdout)) == 3 and "later versions may exist" in result.stderr
    assert "records version 3" in read_error_output(
        "model", "list", deployment.path, "--timeout", 2
    )
    cluster.start_all_nodes()
    deployment.get_status()
    assert_version(deployment, 3, ALL_SITES)
    assert run_command("model", "list", deployment.path).stderr == ""


def test_member_restarts_unaided_once_a_version_has_missed_a_lost_replica(create_deployment):
    deployment = create_deployment(replica_count=3)
    cluster = deployment.cluster
    wait_for_whole_ledgers(deployment)
    cluster.kill_nodes("replica-3")
    deployment.start_training()
    deployment.wait_for_version(1)

    for version, name in enumerate(("replica-1", "replica-2"), 2):
        cluster.kill_nodes(name)
        cluster.start_nodes(name)
        deployment.change_settings(max_versions=version)
        deployment.wait_for_version(version)

    ledger = open_node_ledger(cluster.nodes["replica-1"])
    assert ledger.read_headers()[ledger.list_ids()[-1]].members == ("replica-1", "replica-2")
