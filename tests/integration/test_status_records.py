"""What the cluster remembers about its nodes, its attempts and the time."""

import shutil
import time

from msgspec.structs import replace

from secagg.administration.authority.nodes import add_aggregator
from secagg.protocol.rounds.state import get_attempt_key
from secagg.protocol.wire import encode
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.storage.blobs import BlobStore
from tests.integration.deployment import Deployment
from tests.support.attempt_records import create_record
from tests.support.commands import read_json_output, run_command
from tests.support.ledger_files import (
    destroy_files,
    find_entry_paths,
    read_record,
    read_stored_state,
    write_records,
)
from tests.support.replica_group import Replica, wait_until

DAY_SECONDS = 86_400


def copy_directory(source, target):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)


def stop_only_replica(deployment):
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.get_status()
    deployment.cluster.stop_nodes(name)
    return node


def create_deployment_with_aggregator(tmp_path):
    deployment = Deployment(tmp_path / "federation")
    add_aggregator(deployment.path)
    deployment.cluster.close()
    deployment.cluster = LocalCluster(deployment.path)
    return deployment


def test_leader_replaces_a_lost_aggregator_record(tmp_path):
    with create_deployment_with_aggregator(tmp_path) as deployment:
        node, key = deployment.cluster.nodes["replica-1"], "secagg/aggregators/aggregator-1"
        wait_until(lambda: read_record(node, key), "the aggregator is registered")
        deployment.change_settings(max_versions=2)
        deployment.cluster.stop_nodes("replica-1")
        destroy_files(find_entry_paths(node, key))
        run_command("coordinator", "recover", node.path, "--yes")
        assert read_record(node, key) is None

        deployment.cluster.start_nodes("replica-1")

        assert b"aggregator-1" in wait_until(lambda: read_record(node, key), "it is registered")


def test_aggregator_deletes_its_repair_requests(tmp_path):
    with create_deployment_with_aggregator(tmp_path) as deployment:
        store = BlobStore(deployment.cluster.nodes["aggregator-1"].blob_directory)
        blob = store.write_blob(0, b"original")
        store.get_path(0, blob.digest).write_bytes(b"corrupt")
        assert store.read_blob(0, blob.digest) is None

        deployment.start_training()

        wait_until(lambda: not store.list_repair_requests(), "the request is deleted")


def test_status_shows_why_a_remote_replica_waits(create_deployment, tmp_path):
    deployment = create_deployment(replica_count=3)
    deployment.get_status()
    deployment.cluster.stop_nodes(*deployment.cluster.nodes)
    deployment.cluster.start_nodes("replica-1")
    Replica(deployment.cluster.nodes["replica-1"].path).wait_for_reason("unreachable")
    path = shutil.copytree(deployment.path / "operator", tmp_path / "operator")

    report = read_json_output("status", path, "--timeout", 5, expected_exit_code=None)

    assert "unreachable" in (report["nodes"][0]["supervisor"] or "")


def test_stopped_aggregator_is_a_problem_until_it_is_revoked(tmp_path):
    deployment = create_deployment_with_aggregator(tmp_path)
    cluster = deployment.cluster

    def is_reported(status):
        return any("aggregator-1" in problem.nodes for problem in status.problems)

    with deployment:
        log_path = cluster.get_log_path("replica-1")
        wait_until(lambda: "registered aggregator-1" in log_path.read_text(), "it has linked")
        cluster.kill_nodes("aggregator-1", "replica-1")
        cluster.start_nodes("replica-1")
        assert is_reported(deployment.get_status())
        run_command("authority", "sync", deployment.path)
        run_command("backup", deployment.path, tmp_path / "backup")
        cluster.stop_nodes("replica-1")
        run_command("restore", tmp_path / "backup", cluster.nodes["replica-1"].path, "--yes")
        cluster.start_nodes("replica-1")
        assert is_reported(deployment.get_status())

        run_command("authority", "revoke", deployment.path, "--node", "aggregator-1")

        deployment.wait_for_status(lambda status: not is_reported(status), "it is not expected")


def test_status_shows_the_attempts_after_a_recovery(create_deployment):
    node = stop_only_replica(deployment := create_deployment())
    write_records(node, {get_attempt_key(n): encode(create_record(n, {})) for n in range(1, 1001)})
    run_command("coordinator", "recover", node.path, "--yes")
    deployment.cluster.start_all_nodes()
    deployment.start_training()

    attempt = deployment.wait_for_version(1).manifest.model.attempt

    assert read_json_output("status", deployment.path)["last_attempt"] == attempt > 1000


def test_time_that_a_wrong_clock_has_stored_dates_no_record(create_deployment):
    node = stop_only_replica(deployment := create_deployment())
    state = replace(read_stored_state(node), updated_at=time.time() + 30 * DAY_SECONDS)
    write_records(node, {}, state)
    started_at = time.time()
    deployment.cluster.start_all_nodes()
    deployment.start_training()

    manifest = deployment.wait_for_version(1).manifest

    [command] = deployment.call_client(lambda client: client.get_audit_log()).records
    assert started_at < command.time < manifest.published_at < time.time()
