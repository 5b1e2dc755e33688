"""Runs the main job in three regions while one replica is slow, and prints a row for each round.

python benchmarks/slow_replica.py follower:link=250 leader:disk=2@upload:0.5 --output DIRECTORY

A point is `TARGET:RESOURCE=VALUE[@PHASE:PROGRESS]`, or `none`. `link` is in Mbps, `disk` is the
added seconds of an fsync, and `cut` partitions the replica for that many seconds. `--divisor`
divides the model and the durations, but not the rates, the round trips or the fsync.
"""

import argparse
import json
import re
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault_matrix import format_toml

MAIN_JOB_PATH = Path(__file__).parent.parent / "scenarios" / "alliance.toml"
ROUND_TRIP_MILLISECONDS = {("a", "b"): 70, ("a", "c"): 80, ("b", "c"): 140}
_POINT_PATTERN = re.compile(r"(leader|follower):(link|disk|cut)=([\d.]+)(?:@(\w+):([\d.]+))?")


def create_fault(point, arguments):
    if (match := _POINT_PATTERN.fullmatch(point)) is None:
        sys.exit(f"point={point!r} does not match {_POINT_PATTERN.pattern}")
    target, resource, value, phase, progress = match.groups()
    fault = {
        "attempt": arguments.attempt,
        "target": target,
        "phase": phase or "keys",
        "progress": float(progress or 0.5),
    }
    if resource == "cut":
        return fault | {"action": "partition", "duration_seconds": float(value) / arguments.divisor}
    if arguments.fault_seconds:
        fault["duration_seconds"] = arguments.fault_seconds / arguments.divisor
    if resource == "link":
        return fault | {"action": "throttle", "mbps": float(value)}
    return fault | {"action": "slow_disk", "fsync_seconds": float(value)}


def create_scenario(point, arguments):
    scenario, divisor = tomllib.loads(MAIN_JOB_PATH.read_text()), arguments.divisor
    scenario["model"]["parameters"] //= divisor
    timing = scenario["timing"]
    timing["round_seconds"] /= divisor
    timing["train_seconds"] = [seconds / divisor for seconds in timing["train_seconds"]]
    for link in scenario["links"]:
        if "reset_seconds" in link:
            link["reset_seconds"] /= divisor
    scenario["federation"]["sites"] = arguments.sites
    return scenario | {
        "versions": arguments.versions,
        "faults": [] if point == "none" else [create_fault(point, arguments)],
        "regions": [{"name": name} for name in "abc"],
        "replica_links": [
            {"between": list(names), "rtt_ms": milliseconds}
            for names, milliseconds in ROUND_TRIP_MILLISECONDS.items()
        ],
    }


def run_point(point, arguments):
    """Return the longest time from a round's first opening to its version, or None on failure."""
    directory = arguments.output / re.sub(r"\W", "-", point)
    directory.mkdir(parents=True, exist_ok=True)
    path, report_path = directory / "scenario.toml", directory / "report.json"
    path.write_text(format_toml(create_scenario(point, arguments)))
    command = [sys.executable, "-m", "secagg", "simulate", path, "--report", report_path]
    result = subprocess.run(
        [*command, "--logs", directory / "logs"], capture_output=True, text=True
    )
    if result.returncode:
        print(f"{point} failed: {result.stderr[-1000:]}", flush=True)
        return None
    durations, seconds = [], 0.0
    for attempt in json.loads(report_path.read_text())["attempts"]:
        seconds += attempt["round_seconds"]
        if attempt["outcome"] == "published":
            cells = [
                point,
                attempt["version"],
                f"{seconds:.1f}",
                f"{attempt['timeline']['link_limit_seconds']:.1f}",
                attempt["cut_off_count"],
                f"{attempt['publish_seconds']:.1f}",
                f"{attempt['bytes_from_sites'] / 1e9:.1f}",
                f"{attempt['coordinator_cpu_seconds']:.0f}",
            ]
            print("|", " | ".join(map(str, cells)), "|", flush=True)
            durations.append(seconds)
            seconds = 0.0
    return max(durations[arguments.attempt - 1 :])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("points", nargs="+")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--divisor", type=int, default=1)
    parser.add_argument("--sites", type=int, default=2400)
    parser.add_argument("--versions", type=int, default=2)
    parser.add_argument("--attempt", type=int, default=2, help="in which the fault starts")
    parser.add_argument("--fault-seconds", type=float, help="at full size; default: no end")
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_intermixed_args()
    print("| Point | Version | Round, s | Limit, s | Cut off | Publish, s | GB up | Core-seconds |")
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda point: run_point(point, arguments), arguments.points))
    if None in results:
        sys.exit(1)
    print(f"worst round: {max(results):.1f} s")


if __name__ == "__main__":
    main()
