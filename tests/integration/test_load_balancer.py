"""Sites that know only the address of a round-robin HAProxy are all counted."""

import numpy as np

from secagg import TrainResult
from tests.integration.deployment import Deployment
from tests.support.haproxy import run_haproxy, set_endpoints

SITE_COUNT = 6


def train(model, context):
    return TrainResult({name: values + 1 for name, values in model.items()}, 10)


def test_one_address_counts_every_site_also_after_a_node_fails(tmp_path):
    model = {"weight": np.zeros(300_000, np.float32)}
    deployment = Deployment(tmp_path / "federation", SITE_COUNT, model=model, replica_count=3)
    ports = [node.config.address.ports.site for node in deployment.cluster.nodes.values()]
    with run_haproxy(tmp_path, ports) as port, deployment:
        for site_id in deployment.site_ids:
            set_endpoints(deployment.get_site_directory(site_id).path, port=port)
        deployment.start_training(train)
        deployment.wait_for_version(1)

        deployment.wait_for_all_votes()
        busiest_node = max(deployment.get_status().nodes, key=lambda node: node.site_count)
        deployment.cluster.kill_nodes(busiest_node.name)
        deployment.wait_for_status(
            lambda status: (
                sum(node.site_count for node in status.nodes if node.name != busiest_node.name)
                == SITE_COUNT
            ),
            "every site has a surviving node",
        )
        deployment.change_settings(max_versions=3)
        deployment.wait_for_version(3)

        assert [item.survivor_count for item in deployment.list_attempts()] == [SITE_COUNT] * 3
        np.testing.assert_allclose(deployment.read_model(3)["weight"], 3, atol=1e-3)
