"""A retry after a loss of the majority, which needs the operator only if no set is permitted."""

import asyncio

import pytest

from benchmarks.cluster_control import run_script
from secagg.simulation.runner import run_simulation
from secagg.simulation.workload.scenario import parse_scenario
from tests.support.commands import run_command

# Attempt 2 reveals the sum of all 9 sites and misses its deadline. Then one site stays away.
SCENARIO = f"""
versions = 2
max_attempts = 40
federation = {{sites = 9, replicas = 3, min_survivors = 8}}
model = {{parameters = 1000}}
timing = {{round_seconds = 20}}

[[faults]]
attempt = 2
phase = "publish"
action = "kill"
target = "all"
duration_seconds = 20

[[dropouts]]
phase = "before_upload"
fraction = 0.1
select = "largest"
mode = "restart"
attempts = {list(range(3, 41))}
"""


@pytest.mark.parametrize(
    ("dropout_phase", "expected_aborts"),
    [("before_report", ["deadline_passed"]), ("before_upload", ["deadline_passed", "retry_rule"])],
)
def test_retry_leaves_out_further_organizations_if_enough_sites_remain(
    dropout_phase, expected_aborts
):
    """The retry selects its sites before the size sum, so a later dropout costs one attempt."""
    text = SCENARIO.replace("min_survivors = 8", "min_survivors = 6")
    scenario = parse_scenario(text.replace("before_upload", dropout_phase))

    report = asyncio.run(run_simulation(scenario))

    assert report["violations"] == []
    assert [item["abort_reason"] for item in report["attempts"]] == [None, *expected_aborts, None]
    assert report["attempts"][-1]["survivor_count"] == 6


def test_status_names_the_command_that_resumes_training(tmp_path):
    async def script(control):
        directory = control.cluster.federation_directory
        await control.train_until(2)
        status = await control.wait_for_status(
            "a second abort under the retry rule",
            lambda status: status.last_attempt and status.last_attempt.attempt >= 4,
        )
        assert status.head_version == 1
        result = await asyncio.to_thread(run_command, "status", directory)
        assert "secagg retry allow" in " ".join(result.stdout.split())
        await asyncio.to_thread(run_command, "retry", "allow", directory)
        await control.wait_for_version(2)

    report = run_script(SCENARIO, script, tmp_path)

    # The authority has accepted this, and it occurs if a member revealed before the outage.
    waived_violation = "P3: the sums that were opened for version 2 isolate a site or two"
    assert report["violations"] in ([], [waived_violation])
    reasons = [attempt["abort_reason"] for attempt in report["attempts"]]
    assert reasons == [None, "deadline_passed", *["retry_rule"] * (len(reasons) - 3), None]
    assert report["attempts"][-1]["survivor_count"] == 8
