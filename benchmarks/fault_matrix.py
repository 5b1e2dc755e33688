"""Run `secagg simulate` on every combination of fault, target, phase and dropout mode.

    python -m benchmarks.fault_matrix [--match REGEX] [--jobs COUNT] [--seed SEED]

The exit code is 1 if any case fails. tests/faults/test_matrix.py runs a subset.
"""

import argparse
import functools
import itertools
import json
import os
import random
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from secagg.protocol.settings import Settings
from secagg.simulation.workload.scenario import DROPOUT_PHASES
from secagg.site.processes.lifetime import exit_with_parent

FAULT_PHASES = ("keys", "shares", "upload", "confirm", "reveal", "publish")
SMALL_SUM_PHASES = ("report", "size_confirm", "size_reveal", "bound_confirm", "bound_reveal")
ACTIONS = ("kill", "pause", "partition", "wipe", "rollback")
OUTAGE_ACTIONS = ACTIONS[:3]
DEGRADATIONS = {
    "throttle": {"action": "throttle", "mbps": 0.1},
    "slow_disk": {"action": "slow_disk", "fsync_seconds": 2},
    **{f"hung_{role}": {"action": "hang", "process": role} for role in ("etcd", "core", "worker")},
}
"""0.1 Mbps is to the 200,000 parameters of a case what 10 Mbps is to 20 million."""
DROPOUT_MODES = ("silent", "close", "restart")

Table = dict[str, Any]


@dataclass(frozen=True)
class Case:
    group: str
    label: str
    scenario: Table
    may_abort: bool = False
    """Whether the attempt that the fault interrupts may abort or cut off a live site."""

    @property
    def name(self) -> str:
        return f"{self.group}-{self.label}"


def _create_case(
    group: str,
    seed: int,
    fault: Table,
    *,
    replica_count: int = 3,
    round_seconds: float,
    dropouts: list[Table] | None = None,
    label: str = "",
    may_abort: bool = False,
) -> Case:
    """One fault in a round with 15% dropouts, between rounds without any."""
    label = label or "-".join(fault[key] for key in ("action", "target", "phase"))
    generator = random.Random(f"{seed}/{group}/{label}")
    attempt = 3 if fault["action"] == "rollback" else 2
    dropouts = dropouts or [
        {"phase": phase, "fraction": 0.05, "mode": generator.choice(DROPOUT_MODES)}
        for phase in generator.sample(DROPOUT_PHASES, 3)
    ]
    progress = generator.choice((0.0, 0.2, 0.4, 0.6, 0.8, 1.0))
    scenario = {
        "seed": generator.randrange(2**32),
        "versions": attempt + 1,
        "federation": {"sites": 40, "sample_size": 20, "replicas": replica_count},
        "model": {"parameters": 200_000},
        "timing": {"round_seconds": round_seconds},
        "dropouts": [{**dropout, "attempts": [attempt]} for dropout in dropouts],
        "faults": [{"attempt": attempt, "progress": progress, **fault}],
    }
    return Case(group, label, scenario, may_abort)


def iterate_minority_cases(seed: int, replica_count: int, round_seconds: int) -> Iterator[Case]:
    """The target returns before its loss is noticed, while the cluster recovers, or never."""
    liveness_timeout_seconds = Settings(round_seconds=round_seconds).liveness_timeout_seconds
    durations = ({"duration_seconds": 0.3}, {"duration_seconds": liveness_timeout_seconds}, {})
    cells = itertools.product(ACTIONS, ("leader", "follower"), FAULT_PHASES)
    for index, (action, target, phase) in enumerate(cells):
        duration = durations[(seed + round_seconds + index + index // 6) % len(durations)]
        yield _create_case(
            f"minority_{replica_count}x{round_seconds}s",
            seed,
            {"action": action, "target": target, "phase": phase, **duration},
            replica_count=replica_count,
            round_seconds=round_seconds,
        )


def iterate_vector_reveal_cases(seed: int) -> Iterator[Case]:
    """A new leader has no share of the first reveal."""
    for action, target in itertools.product(ACTIONS, ("leader", "follower")):
        fault = {"action": action, "target": target, "phase": "vector_reveal"}
        yield _create_case("second_reveal", seed, fault, round_seconds=120)


def iterate_small_sum_cases(seed: int) -> Iterator[Case]:
    """A new leader has none of the answers between the reports and the plan."""
    for action, phase in itertools.product(ACTIONS, SMALL_SUM_PHASES):
        fault = {"action": action, "target": "leader", "phase": phase}
        yield _create_case("small_sums", seed, fault, round_seconds=120)


def iterate_degraded_cases(seed: int, replica_count: int) -> Iterator[Case]:
    """The target stays degraded until the end. No site is silent, which would add time."""
    dropouts = [{"phase": "mid_upload", "fraction": 0.15, "mode": "close"}]
    for target in ("leader", "follower"):
        faults = {
            f"{name}-{target}-{phase}": {**fault, "phase": phase}
            for (name, fault), phase in itertools.product(DEGRADATIONS.items(), FAULT_PHASES)
        }
        faults[f"corrupt_upload-{target}-upload"] = {
            "action": "corrupt_upload",
            "phase": "upload",
            "progress": 0.5,
        }
        for label, fault in faults.items():
            yield _create_case(
                f"degraded_{replica_count}",
                seed,
                {**fault, "target": target},
                replica_count=replica_count,
                round_seconds=600,
                dropouts=dropouts,
                label=label,
            )


def iterate_outage_cases(seed: int, replica_count: int, *, is_long: bool) -> Iterator[Case]:
    """A short outage resumes the attempt. A long one outlasts its deadline."""
    actions = OUTAGE_ACTIONS if replica_count > 1 else ("kill", "pause")
    targets = ("majority", "all") if replica_count > 1 else ("all",)
    for action, target, phase in itertools.product(actions, targets, FAULT_PHASES):
        fault = {"action": action, "target": target, "phase": phase}
        yield _create_case(
            f"{'long' if is_long else 'short'}_outage_{replica_count}",
            seed,
            {**fault, "duration_seconds": 16 if is_long else 8},
            replica_count=replica_count,
            round_seconds=15 if is_long else 120,
            may_abort=is_long,
        )


def iterate_dropout_cases(seed: int) -> Iterator[Case]:
    """The leader is killed in the phase in which the sites vanish."""
    fault_phases = ("keys", "shares", "report", "upload", "upload", "confirm", "reveal")
    for (phase, fault_phase), mode in itertools.product(
        zip(DROPOUT_PHASES, fault_phases, strict=True), DROPOUT_MODES
    ):
        yield _create_case(
            "dropouts",
            seed,
            {"action": "kill", "target": "leader", "phase": fault_phase},
            round_seconds=120,
            dropouts=[{"phase": phase, "fraction": 0.15, "mode": mode}],
            label=f"{phase}-{mode}",
        )


def iterate_slow_link_cases(seed: int) -> Iterator[Case]:
    """A download takes 2 s and an upload 33 to 40 s of a window of 54 s: none can be repeated."""
    for action, target in itertools.product(OUTAGE_ACTIONS, ("leader", "follower")):
        fault = {"action": action, "target": target, "phase": "upload", "progress": 0.9}
        scenario = {
            "seed": seed,
            "versions": 1,
            "federation": {"sites": 20, "replicas": 3},
            "model": {"parameters": 2_500_000},
            "timing": {"round_seconds": 60},
            "links": [{"fraction": 1.0, "down_mbps": 40, "up_mbps": 2, "rtt_ms": 40}],
            "faults": [{"attempt": 1, **fault}],
        }
        yield Case("slow_links", f"{action}-{target}", scenario)


def list_cases(seed: int) -> list[Case]:
    configurations = ((3, 8), (3, 61), (3, 600), (5, 8), (5, 120))
    return [
        *(case for item in configurations for case in iterate_minority_cases(seed, *item)),
        *(
            case
            for replica_count, is_long in itertools.product((1, 3, 5), (False, True))
            for case in iterate_outage_cases(seed, replica_count, is_long=is_long)
        ),
        *(case for replica_count in (3, 5) for case in iterate_degraded_cases(seed, replica_count)),
        *iterate_vector_reveal_cases(seed),
        *iterate_small_sum_cases(seed),
        *iterate_dropout_cases(seed),
        *iterate_slow_link_cases(seed),
    ]


def _format_value(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {_format_value(value[key])}" for key in value) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(_format_value, value)) + "]"
    return json.dumps(value)


def format_toml(table: Table) -> str:
    return "".join(f"{key} = {_format_value(value)}\n" for key, value in table.items())


def run_case(case: Case, output_directory: Path) -> tuple[list[str], Table]:
    """Return the failures and the report. `output_directory` receives the scenario and logs."""
    output_directory.mkdir(parents=True, exist_ok=True)
    scenario_path, report_path = output_directory / "case.toml", output_directory / "report.json"
    scenario_path.write_text(format_toml(case.scenario))
    options = ["--report", report_path, "--logs", output_directory]
    result = subprocess.run(
        [sys.executable, "-m", "secagg", "simulate", scenario_path, *options],
        capture_output=True,
        text=True,
        # Linux's autogroups divide the CPU by session, and each replica has one. In a shared
        # session, the partition proxies of all cases together would get one replica's share.
        start_new_session=True,
        preexec_fn=functools.partial(exit_with_parent, os.getpid()),
    )
    if not report_path.exists():
        return [f"no report: {result.stderr[-2000:]}"], {}
    report = json.loads(report_path.read_text())
    exempt_attempt = _get_interrupted_attempt(case, report) if case.may_abort else None
    return list_report_failures(report, output_directory, exempt_attempt), report


def _get_interrupted_attempt(case: Case, report: Table) -> int:
    """A leader that is cut off just after its commit may already have opened the next attempt."""
    (fault,) = case.scenario["faults"]
    is_after_commit = (fault["phase"], fault["progress"]) == ("publish", 1.0)
    has_next_spanned_outage = any(
        item["attempt"] == fault["attempt"] + 1
        and item["abort_reason"] == "deadline_passed"
        and item["round_seconds"] > fault["duration_seconds"]
        for item in report["attempts"]
    )
    return fault["attempt"] + (is_after_commit and has_next_spanned_outage)


def list_report_failures(
    report: Table, log_directory: Path, exempt_attempt: int | None = None
) -> list[str]:
    """List violations, tracebacks, and aborts and cut-offs outside `exempt_attempt`."""
    failures = list(report["violations"])
    if not report["passed"]:
        failures.append(f"the run ended with version_count={report['version_count']}")
    for attempt in report["attempts"]:
        number = attempt["attempt"]
        if number == exempt_attempt:
            continue
        if attempt["outcome"] != "published":
            failures.append(f"attempt {number} aborted: {attempt['abort_message']}")
        elif attempt["cut_off_count"]:
            failures.append(
                f"attempt {number} has cut_off_count={attempt['cut_off_count']}, "
                f"exclusions={attempt['exclusions']}"
            )
    for path in sorted(log_directory.glob("*.log")):
        if "Traceback" in path.read_text(errors="replace"):
            failures.append(f"{path.name} has a traceback")
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--match", default="", help="run the cases whose name matches this regex")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--seed", type=int, default=1, help="selects progress, duration, dropouts")
    parser.add_argument("--output-directory", type=Path, help="keeps the logs of failed cases")
    arguments = parser.parse_args()
    output_directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="fault-matrix-"))
    cases = [case for case in list_cases(arguments.seed) if re.search(arguments.match, case.name)]
    seconds_by_group: dict[str, list[float]] = defaultdict(list)

    def check_case(case: Case) -> bool:
        case_directory = output_directory / case.name
        failures, report = run_case(case, case_directory)
        if failures:
            print(f"FAILED {case.name}: {'; '.join(failures)} ({case_directory})", flush=True)
            return False
        shutil.rmtree(case_directory)
        seconds = report["attempts"][case.scenario["faults"][0]["attempt"] - 1]["round_seconds"]
        seconds_by_group[case.group].append(seconds)
        print(f"passed {case.name}: the round with the fault took {seconds:.1f} s", flush=True)
        return True

    with ThreadPoolExecutor(arguments.jobs) as executor:
        passed_count = sum(executor.map(check_case, cases))
    for group, seconds in sorted(seconds_by_group.items()):
        median_seconds = statistics.median(seconds)
        print(
            f"{group}: {len(seconds)} passed; median {median_seconds:.1f} s, "
            f"maximum {max(seconds):.1f} s"
        )
    print(f"{passed_count} of {len(cases)} cases passed")
    sys.exit(0 if cases and passed_count == len(cases) else 1)


if __name__ == "__main__":
    main()
