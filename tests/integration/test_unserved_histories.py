"""What a remote operator sees of a replica whose ledger must not be served."""

import shutil

from secagg.administration.queries.client import ClusterClient
from secagg.storage.ledger.directory import open_node_ledger
from tests.integration.test_corrupt_state import recover, train_and_stop
from tests.integration.test_status_records import stop_only_replica
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.ledger_files import destroy_files
from tests.support.replica_group import Replica, wait_until


def copy_operator_directory(deployment, path):
    """The copy has seen no version, and has no node's files beside it."""
    ignore = shutil.ignore_patterns("data")
    return shutil.copytree(deployment.path / "operator", path, ignore=ignore)


def read_remote_reason(path, node_index=0):
    report = read_json_output("status", path, "--timeout", 2, expected_exit_code=None)
    return report["nodes"][node_index]["supervisor"] or ""


def test_status_shows_why_a_remote_single_replica_waits(create_deployment, tmp_path):
    node = stop_only_replica(deployment := create_deployment())
    path = copy_operator_directory(deployment, tmp_path / "operator")
    ledger = open_node_ledger(node)
    shutil.copytree(ledger.path, tmp_path / "ledger")
    destroy_files(ledger.list_paths(ledger.list_ids()[0]))
    deployment.cluster.start_all_nodes()

    wait_until(lambda: "no intact copy" in read_remote_reason(path), "status shows the reason")

    assert "no intact copy" in " ".join(read_error_output("audit", path, "--timeout", 5).split())
    site_path = shutil.copytree(deployment.get_site_directory("site-1").path, tmp_path / "site")
    assert read_remote_reason(site_path) == ""
    shutil.copytree(tmp_path / "ledger", ledger.path, dirs_exist_ok=True)
    deployment.get_status()
    for _ in range(10):  # Each is a new connection, and the supervisor must take none of them.
        deployment.call_client(
            lambda client: client.get_replica_head(client.directory.config.endpoints[0])
        )


def discard_second_version(create_deployment):
    """Return a stopped deployment in which only replica-3 has missed the recovery."""
    deployment, _ = train_and_stop(create_deployment, 3)
    cluster = deployment.cluster
    recover(cluster.nodes["replica-1"], "--version", 1, "--accept-disclosure")
    return deployment


def test_status_shows_why_a_replica_with_a_discarded_history_waits(create_deployment, tmp_path):
    deployment = discard_second_version(create_deployment)
    cluster, path = deployment.cluster, copy_operator_directory(deployment, tmp_path / "operator")
    cluster.start_nodes("replica-1", "replica-2")
    run_command("audit", path, "--timeout", 90)
    cluster.stop_nodes("replica-1", "replica-2")
    cluster.start_nodes("replica-1", "replica-3")
    Replica(cluster.nodes["replica-3"].path).wait_for_reason("replica-2 is unreachable")

    wait_until(lambda: "replica-2 is unreachable" in read_remote_reason(path, 2), "it is shown")


def test_client_that_has_seen_a_recovery_reads_no_discarded_version(create_deployment, tmp_path):
    deployment = discard_second_version(create_deployment)
    cluster, path = deployment.cluster, copy_operator_directory(deployment, tmp_path / "operator")
    cluster.start_nodes("replica-1", "replica-2")
    run_command("model", "list", path, "--timeout", 90)
    run_command("settings", "show", path, "--timeout", 90)
    cluster.stop_nodes("replica-1", "replica-2")
    cluster.start_nodes("replica-3")
    unaware_path = copy_operator_directory(deployment, tmp_path / "unaware")
    assert "warning" in run_command("model", "list", unaware_path, "--timeout", 90).stderr

    output = read_error_output("model", "list", path, "--timeout", 5)

    assert "replica-3 has missed a `recover`" in " ".join(output.split())
    assert ClusterClient(path).watermark.read_version() == 1
