"""`backup`, `recover` and `restore` beside running replicas whose disks have different ages."""

from unittest.mock import AsyncMock

import pytest

from secagg.administration.backups.directory import Backup
from secagg.administration.backups.history import read_history
from secagg.administration.backups.update import update_backup
from tests.integration.test_corrupt_state import recover, train_and_stop, wait_for_whole_ledgers
from tests.integration.test_recovery_choice import damage_disk
from tests.support.commands import read_error_output, run_command
from tests.support.directories import hash_files
from tests.support.ledger_files import read_all_records, read_stored_state
from tests.support.replica_group import Replica


def test_replica_that_missed_a_recovery_removes_no_command_from_the_backup(
    create_deployment, tmp_path
):
    deployment, _ = train_and_stop(create_deployment, 3)
    cluster, backup = deployment.cluster, Backup(tmp_path / "backup")
    recover(cluster.nodes["replica-1"])
    cluster.start_nodes("replica-1", "replica-2")
    deployment.change_settings(max_versions=77)
    run_command("backup", deployment.path, backup.path, "--timeout", 90)
    expected_records = read_history(backup, backup.read_index()).records
    cluster.stop_nodes("replica-1", "replica-2")
    cluster.start_nodes("replica-3")
    run_command("model", "list", deployment.path, "--timeout", 90)

    run_command("backup", deployment.path, backup.path, "--timeout", 5)

    assert backup.read_index().settings.max_versions == 77
    assert read_history(backup, backup.read_index()).records == expected_records


@pytest.mark.parametrize("condition", ["intact", "released", "sector", "recovered"])
def test_restore_is_refused_beside_a_running_replica_with_a_later_version(
    create_deployment, tmp_path, condition
):
    deployment, backup_path = create_deployment(replica_count=3), tmp_path / "backup"
    cluster = deployment.cluster
    recent, _, target = cluster.nodes.values()
    wait_for_whole_ledgers(deployment)
    run_command("backup", deployment.path, backup_path, "--timeout", 90)
    cluster.stop_nodes(target.config.name)
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.wait_until_complete(recent.config.name)
    cluster.stop_nodes(*cluster.nodes)
    if condition == "recovered":
        recover(recent)
    elif condition != "intact":
        damage_disk(recent, condition)
    cluster.start_nodes(recent.config.name)
    Replica(recent.path).wait_for_reason("unreachable")
    expected_files = hash_files(target.ledger_directory)

    output = read_error_output("restore", backup_path, target.path, "--yes", "--accept-disclosure")

    assert "replica-1 has 1 version(s) after" in " ".join(output.split())
    assert hash_files(target.ledger_directory) == expected_files


def back_up_command_beside_stopped_follower(deployment, backup):
    """Return the last status, and the follower that lacks max_versions=77. All replicas stop."""
    cluster = deployment.cluster
    wait_for_whole_ledgers(deployment)
    follower_name = max(cluster.nodes.keys() - {deployment.get_status().leader})
    cluster.stop_nodes(follower_name)
    deployment.change_settings(max_versions=77)
    run_command("backup", deployment.path, backup.path, "--timeout", 90)
    status = deployment.get_status()
    cluster.stop_nodes(*cluster.nodes.keys() - {follower_name})
    return status, cluster.nodes[follower_name]


def test_leader_that_fails_during_a_backup_removes_no_command(create_deployment, tmp_path):
    deployment, backup = create_deployment(replica_count=3), Backup(tmp_path / "backup")
    status, follower = back_up_command_beside_stopped_follower(deployment, backup)
    expected_records = read_history(backup, backup.read_index()).records
    deployment.cluster.start_nodes(follower.config.name)
    run_command("model", "list", deployment.path, "--timeout", 90)

    async def run_backup(client):
        client.get_status = AsyncMock(return_value=status)  # The leader's last reply.
        client.timeout_seconds = 5
        return await update_backup(client, backup.path)

    report = deployment.call_client(run_backup)

    assert backup.read_index().settings.max_versions == 77
    assert read_history(backup, backup.read_index()).records == expected_records
    assert not report.has_current_settings


@pytest.mark.parametrize("later_source", ["backup", "disk"])
def test_recover_after_an_unused_restore_keeps_the_later_commands(
    create_deployment, tmp_path, later_source
):
    deployment, backup = create_deployment(replica_count=3), Backup(tmp_path / "backup")
    cluster, earlier_path = deployment.cluster, tmp_path / "earlier-backup"
    run_command("backup", deployment.path, earlier_path, "--timeout", 90)
    _, follower = back_up_command_beside_stopped_follower(deployment, backup)
    target, recent = (node for node in cluster.nodes.values() if node is not follower)
    expected_records = read_history(backup, backup.read_index()).records
    cluster.wipe_node(target.config.name)
    restored_path, offered = (
        (backup.path, follower) if later_source == "backup" else (earlier_path, recent)
    )
    run_command("restore", restored_path, target.path, "--yes")

    recover(target, "--from", offered.path)

    assert read_stored_state(target).settings.max_versions == 77
    assert expected_records.items() <= read_all_records(target).items()
