"""A server learning rate and momentum on real nodes, against a plaintext calculation."""

import numpy as np

import secagg
from tests.integration.base_case import SITE_D, compute_mean
from tests.support.commands import read_json_output, run_command

INITIAL_WEIGHT = np.array([-500, 500], np.float32)
RATE, MOMENTUM = 2.0, 0.4


def train_until(deployment, version):
    deployment.change_settings(max_versions=version, paused=False)
    deployment.wait_for_version(version)


def test_versions_follow_the_formula_across_a_leader_kill_and_a_revert(create_deployment):
    deployment = create_deployment(
        replica_count=3,
        model={"weight": INITIAL_WEIGHT},
        server_learning_rate=RATE,
        server_momentum=MOMENTUM,
    )
    path = deployment.path
    deployment.start_training()
    train_until(deployment, 2)
    deployment.stop_sites(SITE_D)
    deployment.wait_for_all_votes()
    deployment.cluster.kill_nodes(deployment.get_status().leader)
    train_until(deployment, 4)
    run_command("model", "revert", path, "--to", 1, "--accept-disclosure")
    train_until(deployment, 7)
    run_command("settings", "set", path, "server_learning_rate=1", "server_momentum=0")
    train_until(deployment, 8)

    client, rows = secagg.Client(path), read_json_output("model", "list", path)
    momenta = [0, 0, MOMENTUM, MOMENTUM, MOMENTUM, 0, 0, MOMENTUM, 0]
    assert [row["server_momentum"] for row in rows] == momenta
    weights = [client.load_model(version)["weight"].astype(np.float64) for version in range(9)]
    for version, row in enumerate(rows[1:], 1):
        base, mean = weights[row["base_version"]], compute_mean(row["survivors"])
        expected = base + (RATE if version < 8 else 1) * mean
        expected += momenta[version] * (base - weights[version - 2])
        np.testing.assert_allclose(weights[version], expected, rtol=0, atol=3e-4)
        average = client.load_average(version)["weight"]
        np.testing.assert_allclose(average, base + mean, rtol=0, atol=row["error_bound"])
    run_command("model", "verify", path)
