"""A restored cluster expects the aggregators of its backup."""

from secagg.administration.backups.directory import Backup
from tests.integration.test_status_records import create_deployment_with_aggregator
from tests.support.commands import run_command
from tests.support.replica_group import wait_until


def test_aggregator_is_expected_without_a_certificate_from_the_authority(tmp_path):
    def is_reported(status):
        return any("aggregator-1" in problem.nodes for problem in status.problems)

    with create_deployment_with_aggregator(tmp_path) as deployment:
        cluster, backup = deployment.cluster, Backup(tmp_path / "backup")
        log_path = cluster.get_log_path("replica-1")
        wait_until(lambda: "registered aggregator-1" in log_path.read_text(), "it has linked")
        run_command("backup", deployment.path, backup.path)
        assert backup.read_index().signed_renewals is None
        cluster.stop_nodes("aggregator-1", "replica-1")
        run_command("restore", backup.path, cluster.nodes["replica-1"].path, "--yes")
        cluster.start_nodes("replica-1")

        assert is_reported(deployment.get_status())

        run_command("authority", "revoke", deployment.path, "--node", "aggregator-1")
        deployment.wait_for_status(lambda status: not is_reported(status), "it is not expected")
