"""`secagg status` on a running cluster that stalls and recovers."""

import numpy as np

from secagg import TrainResult
from tests.support.commands import read_json_output, run_command
from tests.support.replica_group import wait_until


def test_status_explains_each_stall_and_each_sites_outcome(create_deployment):
    deployment = create_deployment(
        5, model={"weight": np.zeros(2)}, max_versions=1, sample_size=4, min_survivors=3
    )
    path, failing_ids = deployment.path, set(deployment.site_ids[:3])

    def train(model, context):
        if context.site_id in failing_ids:
            raise ValueError
        return TrainResult({"weight": model["weight"] + 1}, 10)

    def wait_for_problems(*expected):
        def has_problems():
            report = read_json_output("status", path, "--timeout", 60)
            return [(item["code"], item["severity"]) for item in report["problems"]] == [*expected]

        wait_until(has_problems, f"the problems are {expected}")

    def check_status(exit_code, directory=path):
        return run_command("status", directory, "--check", expected_exit_code=exit_code).stdout

    wait_for_problems(("paused", "warning"))
    assert "Remedy: run `secagg resume`" in check_status(3)
    run_command("resume", path)
    wait_for_problems(("too_few_sites", "stalled"))
    assert ", ".join(deployment.site_ids) in check_status(4)

    deployment.start_training(train)
    wait_for_problems(("attempts_abort", "stalled"))
    output = check_status(4)
    assert "as training_failed" in output
    assert "Remedy: read the trainer's error" in output
    assert output.index("Left out now") < output.index("left out in the last")
    failing_site = read_json_output("status", path)["problems"][0]["site_ids"][0]
    wait_until(
        lambda: "LAST ATTEMPT\n" in run_command("status", path, "--site", failing_site).stdout,
        "the site's table shows the aborted attempt",
    )

    failing_ids.clear()
    survivor_ids = deployment.wait_for_version(1).survivor_ids
    wait_for_problems()
    assert "a version was published since" in check_status(0)
    outcomes = {
        site_id: read_json_output("status", path, "--site", site_id)["participation"][0]["outcomes"]
        for site_id in deployment.site_ids
    }
    assert {key for key, value in outcomes.items() if value["1"] == "counted"} == {*survivor_ids}
    [unsampled_id] = [key for key, value in outcomes.items() if value["1"] == "not_sampled"]
    assert "not_sampled" in check_status(0, deployment.get_site_directory(unsampled_id).path)
    assert "neither" in run_command("status", path, "--site", "x", expected_exit_code=1).stderr

    deployment.cluster.kill_nodes(*deployment.cluster.nodes)
    assert "no leader answers; unreachable: replica-1" in check_status(4)
