"""A single replica continues after `recover` has rebuilt its state record."""

from tests.administration.test_state_rebuild import CORRUPT_STATE, execute_query
from tests.integration.base_case import ALL_SITES, assert_version
from tests.support.commands import run_command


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
