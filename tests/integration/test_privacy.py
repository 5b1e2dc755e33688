"""Differential privacy on real nodes and site processes."""

import math
import re
import shutil

import numpy as np
import pytest

import secagg
from tests.integration.base_case import get_update
from tests.integration.test_jobs import JOB, TRAINERS, create_job, get_status
from tests.support.commands import read_json_output, run_command
from tests.support.replica_group import wait_until

VALUE_COUNT = 200_000
CLIP_NORM, MULTIPLIER = 1000.0, 0.5
# Three uploads cost an epsilon of 23.1, and four cost 27.9.
PRIVACY = {"dp_clip_norm": CLIP_NORM, "dp_noise_multiplier": MULTIPLIER, "dp_max_epsilon": 25}


def compute_clipped_mean(site_ids):
    updates = [np.resize(np.float64(get_update(item)[0]), VALUE_COUNT) for item in site_ids]
    return np.mean([item * min(1, CLIP_NORM / np.linalg.norm(item)) for item in updates], axis=0)


def test_versions_have_the_promised_variance_with_dropouts_and_a_failover(create_deployment):
    model = {"weight": np.zeros(VALUE_COUNT, np.float32)}
    deployment = create_deployment(6, model=model, replica_count=3, max_versions=1, **PRIVACY)
    for site_id in deployment.site_ids:
        deployment.start_site_process(site_id)
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.stop_sites("site-6")
    deployment.start_site_process("site-6", trainer="block")
    deployment.wait_for_connected_sites(6)
    deployment.wait_for_all_votes()
    deployment.change_settings(max_versions=2)
    wait_until(lambda: "is blocked" in (deployment.path / "site-6.log").read_text(), "training")
    deployment.cluster.kill_nodes(deployment.get_status().leader)
    deployment.stop_sites("site-6")
    deployment.wait_for_version(2)

    client, rows = (
        secagg.Client(deployment.path),
        read_json_output("model", "list", deployment.path),
    )
    settings = read_json_output("settings", "show", deployment.path)
    honest_count = settings["min_survivors"] - settings["max_colluding_sites"]
    assert [len(row["survivors"]) for row in rows] == [0, 6, 5]
    noises = []
    for version, row in enumerate(rows[1:], 1):
        change = client.load_model(version)["weight"] - client.load_model(version - 1)["weight"]
        mean = compute_clipped_mean(row["survivors"])
        noises.append(noise := change - mean)
        promised = MULTIPLIER * CLIP_NORM / math.sqrt(honest_count * len(row["survivors"]))
        assert 0.99 < noise.std() / promised < 1.025
        assert abs(noise.mean()) < 5 * promised / math.sqrt(VALUE_COUNT)
        assert row["metrics"] == {}
    assert abs(np.corrcoef(noises)[0, 1]) < 0.02
    assert [record.abort_reason for record in deployment.list_attempts()] == [None, None]


def test_budget_covers_all_jobs_and_outlasts_reverts_and_restarts(create_deployment):
    deployment = create_deployment(**PRIVACY)
    path = deployment.path
    create_job(deployment)
    assignments = [f"{key}={value}" for key, value in PRIVACY.items()]
    run_command("settings", "set", path, "--job", JOB, *assignments)

    def start_sites():
        for site_id in deployment.site_ids:
            deployment.start_site_process(site_id, f"--job={JOB}={TRAINERS}:train")
        deployment.wait_for_connected_sites(4)

    def wait_until_spent():
        deployment.change_settings(max_versions=9, paused=False)
        deployment.wait_for_status(
            lambda status: "privacy budget" in (status.waiting_reason or ""), "training waits"
        )

    start_sites()
    deployment.change_settings(paused=False)
    deployment.wait_for_version(1)
    run_command("resume", path, "--job", JOB)
    wait_until(lambda: get_status(deployment, JOB).head_version == 1, "the second job publishes")
    assert read_json_output("privacy", "report", path)["private_jobs"][JOB]["rounds_left"] == 1
    run_command("model", "revert", path, "--to", 0, "--accept-disclosure")
    wait_until_spent()

    status = deployment.get_status()
    assert status.head_version == 2
    assert "privacy_budget_spent" in {problem.code for problem in status.problems}
    report = read_json_output("privacy", "report", deployment.get_site_directory("site-1").path)
    assert report["attempt_count"] == 3
    assert report["private_jobs"]["default"] == {
        "max_epsilon": 25,
        "rounds_left": 0,
        "spent_site_count": 4,
    }
    assert report["own_epsilon"] == report["site_epsilons"]["site-1"] == pytest.approx(23.1, 0.01)
    assert "of one site is 23.1" in run_command("privacy", "report", path).stdout

    deployment.stop_sites(*deployment.site_ids)
    start_sites()
    wait_until_spent()
    assert deployment.get_status().head_version == 2

    run_command("settings", "set", path, "dp_max_epsilon=30")
    deployment.wait_for_version(3)
    wait_until_spent()
    assert deployment.get_status().head_version == 3


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_restore_lowers_no_epsilon(create_deployment, tmp_path, is_disk_lost):
    """The disk's records suffice. Without them, the sites' own counts replace them."""
    deployment = create_deployment(max_versions=2, **PRIVACY)
    path, [node] = deployment.path, deployment.federation.node_directories
    run_command("backup", path, tmp_path / "backup")
    deployment.start_training()
    deployment.wait_for_version(2)
    expected = read_json_output("privacy", "report", path)
    deployment.stop_sites(*deployment.site_ids)
    deployment.cluster.kill_nodes(node.config.name)
    if is_disk_lost:
        shutil.rmtree(node.data_directory)

    output = run_command("restore", tmp_path / "backup", node.path, "--yes", "--accept-disclosure")
    digest = re.search(r"--digest (\w+)", output.stdout)[1]
    site_paths = [deployment.get_site_directory(item).path for item in deployment.site_ids]
    for directory in (path, *site_paths):
        run_command("accept-loss", directory, "--version", 0, "--digest", digest)
    deployment.cluster.start_nodes(node.config.name)
    for site_id in deployment.site_ids if is_disk_lost else ():
        deployment.start_site_thread(site_id)

    def read_report():
        return read_json_output("privacy", "report", path, "--timeout", 60)

    wait_until(lambda: read_report()["site_epsilons"] == expected["site_epsilons"], "the epsilons")
    assert read_report()["private_jobs"] == expected["private_jobs"]
    assert read_report()["attempt_count"] == (0 if is_disk_lost else 2)
    assert "restored or recovered" in run_command("privacy", "report", path).stdout
