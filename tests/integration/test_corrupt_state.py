"""Overrides of a replica whose state record is corrupt."""

import asyncio

import pytest

from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.offline_store import override_with_own_log
from secagg.storage.store import ChecksumError
from tests.administration.test_state_rebuild import CORRUPT_STATE, execute_query
from tests.integration.base_case import ALL_SITES, assert_version
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.replica_group import Replica


def test_training_continues_from_a_rebuilt_state(create_deployment):
    deployment = create_deployment(max_versions=1)
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.change_settings(max_versions=2)
    deployment.wait_for_version(2)
    deployment.cluster.stop_nodes(name)
    execute_query(node, CORRUPT_STATE)

    run_command("coordinator", "recover", node.path, "--yes")

    deployment.cluster.start_nodes(name)
    status = deployment.wait_for_status(lambda status: status.head_version == 2, "it serves")
    assert (status.settings.max_versions, status.settings.paused) == (2, True)
    run_command("authority", "sync", deployment.path)
    deployment.change_settings(max_versions=3, paused=False)
    assert_version(deployment, 3, ALL_SITES)


def test_corrupt_state_in_etcd_permits_only_a_restore(create_deployment, tmp_path):
    deployment = create_deployment(replica_count=3)
    node = deployment.cluster.nodes["replica-1"]
    run_command("backup", deployment.path, tmp_path / "backup", "--timeout", 90)
    deployment.change_settings(max_versions=7)
    expected_record = read_json_output("audit", deployment.path, "--timeout", 90)[-1]
    Replica(node.path).read_value("absent")  # The member applies the command before it answers.
    deployment.cluster.stop_nodes("replica-2", "replica-3")
    Replica(node.path).call_gateway(lambda g: g.call_method("maintenance/hash", {}))  # Flushes.
    deployment.cluster.stop_nodes("replica-1")
    path = GuardedDisk(node).etcd_directory / "member/snap/db"
    path.write_bytes(path.read_bytes().replace(b"signed_policy", b"signed_polic?"))

    with pytest.raises(ChecksumError):
        asyncio.run(override_with_own_log(node))
    output = read_error_output("coordinator", "recover", node.path, "--yes")
    assert "choose another replica" in output
    run_command("restore", tmp_path / "backup", node.path, "--yes")

    deployment.cluster.start_all_nodes()
    assert expected_record in read_json_output("audit", deployment.path, "--timeout", 90)
