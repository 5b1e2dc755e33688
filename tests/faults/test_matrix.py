"""A subset of benchmarks/fault_matrix.py. Rounds of 8 s depend on speed, so they are left out."""

import os
import re
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from benchmarks.fault_matrix import list_cases, list_report_failures, run_case
from benchmarks.soak import MAX_GROWTH, Sample, Soak, run_soak
from tests.support.replica_group import has_exited, wait_until

STRIDE_BY_PATTERN = {
    "minority_3x61s": 1,
    "minority_5x120s": 7,
    "short_outage_1-kill": 2,
    "short_outage_3": 5,
    "short_outage_5": 17,
    "long_outage_3": 11,
    "degraded_3": 13,
    "degraded_3-corrupt_upload": 2,
    "second_reveal": 5,
    "small_sums": 6,
    "dropouts": 4,
    "slow_links": 3,
}
"""Each stride is chosen so that the selected cases cycle through phases, modes or targets."""


def select_cases():
    cases = list_cases(seed=1)
    return [
        case
        for pattern, stride in STRIDE_BY_PATTERN.items()
        for case in [item for item in cases if re.match(pattern, item.name)][::stride]
    ]


@pytest.mark.parametrize("case", select_cases(), ids=lambda case: case.name)
def test_fault_breaks_no_promise(tmp_path, case):
    failures, _ = run_case(case, tmp_path)

    assert failures == []


def test_simulator_has_its_own_session_and_exits_with_the_matrix(tmp_path):
    """Simulators in one session would divide one autogroup's CPU share among their proxies."""
    options = ["--match", "slow_links-kill-leader", "--output-directory", tmp_path]
    command = [sys.executable, "-m", "benchmarks.fault_matrix", *options]
    with subprocess.Popen(command, cwd=Path(__file__).parents[2]) as matrix:

        def list_simulators():
            children = psutil.Process(matrix.pid).children()
            return [child for child in children if "simulate" in child.cmdline()]

        try:
            (simulator,) = wait_until(list_simulators, "the simulator starts")
            session_id = os.getsid(simulator.pid)
        finally:
            matrix.kill()
    try:
        assert session_id == simulator.pid
        wait_until(lambda: has_exited(simulator), "the simulator exits")
        assert not list(tmp_path.glob("*/report.json"))
    finally:
        if not has_exited(simulator):
            simulator.kill()


def test_short_soak(tmp_path):
    assert run_soak(40, 3, 1, tmp_path) == []


def test_aborts_cut_offs_and_tracebacks_are_failures(tmp_path):
    (tmp_path / "replica-1.log").write_text("Traceback (most recent call last):")
    attempts = [
        {"attempt": 1, "outcome": "aborted", "abort_message": "too few"},
        {"attempt": 2, "outcome": "published", "cut_off_count": 1, "exclusions": {}},
    ]
    report = {"passed": True, "violations": [], "attempts": attempts}

    assert len(list_report_failures(report, tmp_path)) == 3
    assert len(list_report_failures(report, tmp_path, exempt_attempt=1)) == 2


def test_growth_of_open_files_is_a_leak():
    soak = Soak(100, seed=1)
    for version in range(100):
        soak.samples.append(Sample(version, dict.fromkeys(MAX_GROWTH, 0) | {"open_files": version}))

    assert soak.list_leaks() == ["open_files grew by 50.0, expected at most 10"]


def test_fewer_site_connections_do_not_hide_a_leak():
    soak = Soak(1000, seed=1)
    for version in range(1000):
        values = dict.fromkeys(MAX_GROWTH, 0) | {"non_site_files": version // 40}
        soak.samples.append(Sample(version, values))

    assert soak.list_leaks() == ["non_site_files grew by 12.0, expected at most 10"]


@pytest.mark.parametrize(
    ("growth", "expected_leaks"), [(10, []), (11, ["open_files grew by 11.0, expected at most 10"])]
)
def test_files_that_the_idle_cluster_keeps_open_are_a_leak(growth, expected_leaks):
    soak = Soak(40, seed=1)
    soak.samples.append(Sample(0, dict.fromkeys(MAX_GROWTH, 0)))
    soak.idle_file_growth = growth

    assert soak.list_leaks() == expected_leaks
