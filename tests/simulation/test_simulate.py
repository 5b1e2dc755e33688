"""`secagg simulate` on real clusters."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from secagg.simulation.workload.scenario import DROPOUT_PHASES, FAULT_PHASES

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


def format_tables(name, tables):
    return "".join(
        f"[[{name}]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
        for table in tables
    )


def format_scenario(versions, replicas, *, dropouts=(), faults=(), extra="", model=""):
    return (
        f"versions = {versions}\n{extra}\n"
        f"federation = {{sites = 40, sample_size = 20, replicas = {replicas}}}\n"
        f"model = {{parameters = 200_000{model}}}\n"
        "timing = {round_seconds = 120}\n"
        + format_tables("dropouts", dropouts)
        + format_tables("faults", faults)
    )


def simulate(tmp_path, text, *options, expected_exit_code=0):
    scenario_path, report_path = tmp_path / "scenario.toml", tmp_path / "report.json"
    scenario_path.write_text(text)
    arguments = [scenario_path, "--report", report_path, "--logs", tmp_path / "logs", *options]
    result = subprocess.run(
        [sys.executable, "-m", "secagg", "simulate", *arguments], capture_output=True, text=True
    )
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    return json.loads(report_path.read_text())


def list_field(report, name):
    return [attempt[name] for attempt in report["attempts"]]


def test_unshaped_alliance(tmp_path):
    text = (SCENARIO_DIRECTORY / "alliance-unshaped-small.toml").read_text()
    report = simulate(tmp_path, text, "--idle-seconds", "5")

    assert list_field(report, "version") == [1, 2, 3]
    assert list_field(report, "vanished_count") == [4, 6, 6]
    assert list_field(report, "survivor_count") == [40, 36, 36]
    assert list_field(report, "cut_off_count") == [0, 0, 0]
    assert max(list_field(report, "max_relative_error")) <= 1e-5
    assert report["attempts"][0]["download_bytes_per_site"] > 4 * 500_000
    for attempt in report["attempts"]:
        assert 3 * 500_000 < attempt["upload_bytes"] < attempt["upload_bytes_per_site"]
        timeline = attempt["timeline"]
        assert timeline["phases"]["upload"]["site_count"] >= attempt["survivor_count"]
        assert {"keys", "shares", "download", "training", "report"} <= timeline["phases"].keys()
        assert {"PUT /v1/uploads/*", "answer keys"} <= timeline["requests"].keys()
        assert timeline["site_fractions"]["uploading"] > 0
    assert report["idle_cores"] > 0
    assert min(list_field(report, "stored_bytes")) > 500_000
    from_sites, to_sites, into_replicas, out_of_replicas = (
        sum(list_field(report, f"bytes_{name}"))
        for name in ("from_sites", "to_sites", "into_replicas", "out_of_replicas")
    )
    # 112 uploads, and their repetition after a kill.
    assert 100 < from_sites / max(list_field(report, "upload_bytes")) < 160
    assert to_sites > 40 * 4 * 500_000
    assert into_replicas - from_sites == out_of_replicas - to_sites > 3 * 4 * 500_000


def test_shaped_alliance(tmp_path):
    report = simulate(tmp_path, (SCENARIO_DIRECTORY / "alliance-small.toml").read_text())

    assert list_field(report, "version") == [1, 2, 3, 4]
    assert list_field(report, "cut_off_count")[1:] == [0, 0, 0]
    assert len(report["faults"]) == 2


def test_lost_region_takes_its_sites_and_costs_no_attempt(tmp_path):
    extra = (
        'regions = [{name = "a"}, {name = "b"}, {name = "c"}]\n'
        "replica_links = [{rtt_ms = 30, mbps = 300, loss = 0.001}]\n"
        "settings = {min_survivors = 11}"
    )
    faults = [{"attempt": 1, "phase": "upload", "action": "lose_region", "target": "leader"}]
    text = format_scenario(2, 3, faults=faults, extra=extra).replace("sites = 40", "sites = 20")
    report = simulate(tmp_path, text)

    assert list_field(report, "version") == [1, 2]
    assert list_field(report, "cut_off_count") == [0, 0]
    vanished_count = list_field(report, "vanished_count")[1]
    assert vanished_count in (6, 7)
    assert list_field(report, "survivor_count")[1] == 20 - vanished_count


def test_every_dropout_phase_and_mode(tmp_path):
    modes = ["silent", "close", "restart"]
    dropouts = [
        {"phase": phase, "fraction": 0.05, "mode": mode, "attempts": [attempt]}
        for attempt, mode in enumerate(modes, start=1)
        for phase in DROPOUT_PHASES
    ]
    # Seven dropouts exceed a third of the sample.
    text = format_scenario(3, 1, dropouts=dropouts, extra="settings = {min_survivors = 13}")
    report = simulate(tmp_path, text, "--no-shared-cache")

    assert list_field(report, "version") == [1, 2, 3]
    assert list_field(report, "vanished_count") == [7, 7, 7]
    assert list_field(report, "survivor_count")[:2] == [15, 15]
    assert list_field(report, "cut_off_count") == [0, 0, 0]


@pytest.mark.parametrize(
    ("action", "replicas"),
    [("kill", 3), ("pause", 3), ("partition", 3), ("wipe", 5), ("rollback", 5)],
)
def test_minority_fault_aborts_nothing(tmp_path, action, replicas):
    moments = [(2, "upload", "leader"), (3, "reveal", "follower")]
    faults = [
        {"attempt": attempt, "phase": phase, "action": action, "target": target}
        | ({"duration_seconds": 0.5} if attempt == 2 else {})
        for attempt, phase, target in moments
    ]
    dropouts = [{"phase": "mid_upload", "fraction": 0.15, "mode": "close"}]
    report = simulate(tmp_path, format_scenario(3, replicas, dropouts=dropouts, faults=faults))

    assert list_field(report, "version") == [1, 2, 3]
    assert list_field(report, "survivor_count") == [17, 17, 17]


def test_second_kill_waits_until_the_restarted_replica_votes(tmp_path):
    """The next attempt opens before the restart is complete, and needs that replica's vote."""
    faults = [
        {"attempt": 1, "phase": "keys", "target": "follower", "duration_seconds": 0.01},
        {"attempt": 2, "phase": "keys", "target": "leader"},
    ]
    faults = [fault | {"action": "kill"} for fault in faults]
    report = simulate(tmp_path, format_scenario(2, 3, faults=faults))

    assert list_field(report, "survivor_count") == [20, 20]


@pytest.mark.parametrize(
    ("fault", "min_seconds"),
    [
        # Three replicas receive 20 uploads of 800 kB.
        pytest.param({"action": "throttle", "mbps": 10}, 4.0, id="throttle"),
        # The keys, the shares, a checkpoint and the version are each stored before the next.
        pytest.param({"action": "slow_disk", "fsync_seconds": 0.25}, 1.0, id="slow_disk"),
    ],
)
def test_degradation_of_all_replicas_slows_the_round(tmp_path, fault, min_seconds):
    faults = [{"attempt": 1, "phase": "keys", "target": "all", **fault}]
    report = simulate(tmp_path, format_scenario(1, 3, faults=faults))

    assert list_field(report, "survivor_count") == [20]
    assert list_field(report, "round_seconds")[0] >= min_seconds


def test_single_replica_resumes_after_a_kill_in_every_phase(tmp_path):
    faults = [
        {"attempt": 1, "phase": phase, "action": "kill", "target": "all", "duration_seconds": 0}
        for phase in FAULT_PHASES
    ]
    report = simulate(tmp_path, format_scenario(1, 1, faults=faults))

    assert list_field(report, "version") == [1]
    assert [fault["index"] for fault in report["faults"]] == list(range(12))


def test_too_many_dropouts_abort_and_the_round_is_retried(tmp_path):
    dropouts = [{"phase": "before_upload", "fraction": 0.35, "mode": "close", "attempts": [1]}]
    report = simulate(tmp_path, format_scenario(1, 1, dropouts=dropouts))

    assert list_field(report, "outcome") == ["aborted", "published"]
    assert list_field(report, "abort_reason") == ["too_few_survivors", None]
    assert list_field(report, "cut_off_count") == [None, 0]


def test_buggy_sites_are_left_out_and_named(tmp_path):
    bugs = "bugs = [{update_factor = 1e6}, {sample_count = 1_800_000_000, versions = [1, 3]}]"
    report = simulate(tmp_path, format_scenario(3, 1, extra=bugs))
    published = [attempt for attempt in report["attempts"] if attempt["version"]]

    assert list_field(report, "buggy_count")[0] == 2
    assert list_field(report, "version") == [1, 2, 3]
    assert list_field(report, "buggy_count")[1:] == [1, 2]
    for attempt in published:
        assert attempt["exclusions"].get("outlier", 0) == attempt["buggy_count"]
        assert attempt["survivor_count"] == 20 - attempt["buggy_count"]


def test_fault_that_is_never_injected_fails_the_run(tmp_path):
    faults = [{"attempt": 2, "phase": "keys", "action": "kill", "target": "leader"}]
    report = simulate(tmp_path, format_scenario(1, 1, faults=faults), expected_exit_code=1)

    assert report["violations"] == ["run: faults[0] was never injected"]


def test_permanent_loss_of_the_majority_publishes_nothing(tmp_path):
    faults = [{"attempt": 2, "phase": "reveal", "action": "partition", "target": "majority"}]
    report = simulate(tmp_path, format_scenario(2, 3, faults=faults), expected_exit_code=1)

    assert (report["version_count"], report["unfinished_attempt"]) == (1, 2)
    assert report["violations"] == ["run: a majority of the replicas is down permanently"]


def test_forecaster_updates(tmp_path):
    text = format_scenario(
        2, 1, extra="records = {min = 500, max = 5_000}", model=', source = "forecaster"'
    )

    assert max(list_field(simulate(tmp_path, text), "max_relative_error")) <= 1e-5


def test_frozen_part_is_downloaded_once_and_never_uploaded(tmp_path):
    report = simulate(tmp_path, format_scenario(3, 1, model=", frozen_parameters = 1_800_000"))

    assert list_field(report, "survivor_count")[-1] == 20
    assert max(list_field(report, "upload_bytes_per_site")) < 5 * 200_000
    assert list_field(report, "download_bytes_per_site")[-1] < 5 * 200_000
