"""`backup` and `restore` beside running replicas whose disks have different ages."""

import pytest

from secagg.administration.backup import Backup
from secagg.administration.backup_history import read_history
from tests.integration.test_corrupt_state import recover, train_and_stop, wait_for_whole_ledgers
from tests.integration.test_recovery_choice import damage_disk
from tests.support.commands import read_error_output, run_command
from tests.support.directories import hash_files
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
