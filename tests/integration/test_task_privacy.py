"""Private sums and evaluations on real nodes and site processes.

Sites draw their noise from the system's generator. Each bound is at least 8 standard errors wide.
"""

import json
import math
import subprocess

import numpy as np
import pytest

import secagg
from tests.integration.task_functions import HISTOGRAM_SIZE, create_histogram
from tests.support.commands import COMMAND, read_error_output, read_json_output, run_command
from tests.support.replica_group import wait_until

FUNCTIONS = "tests.integration.task_functions"
SITE_OPTIONS = (f"--task=histogram={FUNCTIONS}:get_histogram", f"--evaluator={FUNCTIONS}:evaluate")
CLIP_NORM = 4000


def start_sites(deployment):
    for site_id in deployment.site_ids:
        deployment.start_site_process(site_id, *SITE_OPTIONS)
    deployment.wait_for_connected_sites(len(deployment.site_ids))


def compute_noise(result, failing_id=None):
    inputs = [create_histogram(item) for item in result["site_ids"] if item != failing_id]
    clipped = sum(item / max(1, np.linalg.norm(item) / CLIP_NORM) for item in inputs)
    return np.array(result["sums"]["histogram"]) - clipped


def test_sums_have_the_stated_deviation_with_a_dropout_and_a_failover(create_deployment, tmp_path):
    deployment = create_deployment(6, replica_count=3, max_colluding_sites=1)
    path, site_ids, output = deployment.path, deployment.site_ids, tmp_path / "sums.json"
    start_sites(deployment)
    arguments = ["sum", str(path), "--task=histogram", "--timeout=90", "--accept-disclosure"]
    private_arguments = [
        *arguments,
        f"--dp-clip-norm=histogram[{HISTOGRAM_SIZE}]={CLIP_NORM}",
        "--dp-noise-multiplier=0.1",
        "--dp-max-epsilon=1000",
    ]

    first = read_json_output(*private_arguments, f"--config=failing_site={site_ids[1]}")
    options = (f"--output={output}", f"--config=awaited_path={tmp_path / 'killed'}")
    deployment.wait_for_all_votes()
    with subprocess.Popen([*COMMAND, *private_arguments, *options]) as command:
        status = deployment.wait_for_status(lambda status: status.open_tasks, "the task is open")
        deployment.stop_sites(site_ids[0])
        deployment.cluster.kill_nodes(status.leader)
        (tmp_path / "killed").touch()
        assert command.wait(120) == 0

    second = json.loads(output.read_text())
    assert (first["site_ids"], second["site_ids"]) == (list(site_ids), list(site_ids[1:]))
    noises = [compute_noise(first, site_ids[1]), compute_noise(second)]
    for result, noise in zip((first, second), noises, strict=True):
        assert list(result["sums"]) == ["histogram"]
        # Samples of 5 and 6 both open with 4 sites, one of which may collude.
        expected = 0.1 * CLIP_NORM * math.sqrt(len(result["site_ids"]) / 3)
        assert result["noise_deviations"]["histogram"] == pytest.approx(expected)
        assert noise.std() == pytest.approx(expected, rel=0.02)
        assert abs(noise.mean()) < 8 * expected / math.sqrt(HISTOGRAM_SIZE)
    assert abs(np.corrcoef(noises)[0, 1]) < 0.03
    assert "contributing only noise" in (path / f"{site_ids[1]}.log").read_text()
    report = read_json_output("privacy", "report", deployment.get_site_directory(site_ids[1]).path)
    assert report["attempt_count"] >= 2
    assert report["site_epsilons"][site_ids[1]] >= report["own_epsilon"] > 150
    assert "refusing an exact sum" in read_error_output(*arguments)


def test_rounds_evaluations_and_sums_spend_one_budget(create_deployment):
    """Three uploads cost an epsilon of 23.1, and four cost 27.9."""
    privacy = {"dp_clip_norm": 1000, "dp_noise_multiplier": 0.5, "dp_max_epsilon": 25}
    deployment = create_deployment(max_versions=1, **privacy)
    path, client = deployment.path, secagg.Client(deployment.path, timeout_seconds=90)
    start_sites(deployment)
    assert "dp_evaluation_clip_norms" in read_error_output(
        "settings", "set", path, "evaluate_every=1"
    )
    assert "or sign --exact" in read_error_output("evaluate", path)
    clip_norms = "dp_evaluation_clip_norms=error=40/100,days=100"
    run_command("settings", "set", path, "evaluate_every=1", clip_norms)

    deployment.start_training()
    wait_until(client.list_evaluations, "the scheduled evaluation has ended")
    assert " +/- " in run_command("evaluate", path).stdout

    for evaluation in client.list_evaluations():
        [model] = evaluation.models
        deviation = model.noise_deviations["days"]
        assert deviation >= 0.5 * 100 * math.sqrt(3)
        assert 0 < abs(model.metrics["days"] - 400) < 8 * deviation
    error = read_error_output("sum", path, "--task=histogram", "--dp-clip-norm=site-1=1")
    assert "site(s) without privacy budget" in error
    [model] = client.evaluate(is_exact=True).models
    assert (model.metrics, model.noise_deviations) == ({"days": 400, "error": 0.3}, None)
    report = read_json_output("privacy", "report", deployment.get_site_directory("site-1").path)
    assert (report["attempt_count"], report["exact_task_count"]) == (3, 1)
    assert report["own_epsilon"] == report["site_epsilons"]["site-1"] == pytest.approx(23.1, 0.01)
    assert report["private_jobs"]["default"]["rounds_left"] == 0
