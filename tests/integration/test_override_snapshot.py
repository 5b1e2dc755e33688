"""A disk snapshot from just after `recover` does not repeat the recovery."""

from secagg.cluster.status import read_supervisor_status
from tests.integration.test_operations import resume_training, train_until
from tests.support.commands import read_json_output, run_command
from tests.support.replica_group import wait_until


def test_snapshot_after_recover_loses_no_version(create_deployment):
    deployment = create_deployment(replica_count=3, max_versions=1)
    cluster, (chosen, joined, superseded) = deployment.cluster, deployment.cluster.nodes
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.wait_until_complete(chosen)
    cluster.stop_nodes(*cluster.nodes)
    run_command("coordinator", "recover", cluster.nodes[chosen].path, "--yes")
    cluster.snapshot_node(chosen, "recovered")
    cluster.start_nodes(chosen, joined)
    resume_training(deployment)
    expected = train_until(deployment, 3)

    def wait_for_status(name, reason):
        def read_final_status():
            status = read_supervisor_status(cluster.nodes[name])
            return status if status.state == "serving" or reason in status.reason else None

        return wait_until(read_final_status, f"{name} serves, or waits with reason {reason!r}")

    cluster.stop_nodes(joined)
    cluster.roll_back_node(chosen, "recovered")
    cluster.start_nodes(chosen, superseded)
    assert wait_for_status(chosen, "may hold later entries").state == "waiting"

    cluster.start_nodes(joined)
    train_until(deployment, 4)
    assert deployment.list_versions(3)[0] == expected
    assert read_json_output("model", "verify", deployment.path)["model_count"] == 5
