"""Check one federation's records against each promise. Exits with 1 after any violation."""

import argparse
import math
import sys
from collections import Counter
from itertools import pairwise
from pathlib import Path

import federation_promises
import promises
import workload
from history import load_history
from injections import INJECTIONS, find_undetected_injections


def print_federation_summary(history):
    print("client events:", dict(Counter(record["event"] for record in history.events)))
    print("audit events:", dict(Counter(record["event"] for record in history.audit)))
    tasks = federation_promises.get_tasks(history).values()
    print(
        "ended tasks by (name, has failed):",
        dict(Counter((t["name"], bool(t["failure"])) for t in tasks)),
    )
    minority_tasks = federation_promises.iterate_tasks_with_minority_faults(history)
    print("tasks beside a minority fault:", sum(bool(faults) for _, faults in minority_tasks))
    print("bucket objects:", {r["client"]: len(r["keys"]) for r in history.list_events("bucket")})


def print_job_summary(history):
    print("committed uploads:", len(history.list_events("committed")))
    print("sites without budget:", len(promises.list_spent_sites(history, math.inf)))
    rounds = promises.iterate_rounds_with_minority_faults(history)
    print("rounds beside a minority fault:", sum(bool(faults) for _, faults in rounds))
    times = sorted(entry["seen_at"] for entry in history.get_entries().values())
    print("versions:", len(times) - 1)
    print("attempts with an early plan:", len(history.get_early_runs()))
    statuses = history.get_statuses()
    for fault in history.faults:
        gaps = [b - a for a, b in pairwise(times) if a < fault.end and b > fault.start]
        if not gaps:
            continue
        leaders = [status["leader"] for status in statuses if status["seen_at"] < fault.start]
        leader = leaders[-1] if leaders else None
        print(
            f"  {fault.description}: longest round {max(gaps):.0f} s,",
            "majority" if history.is_majority_fault(fault) else "",
            "leader hit" if leader in fault.replicas else "",
        )
    aborts = [str(status["last_abort"]) for status in statuses if status["last_abort"]]
    for abort in dict.fromkeys(aborts):
        print("abort:", abort)


def run_checks(history, checks, injects_violations):
    """Print each check's violations, and return whether there are any."""
    results = {check.__name__: list(check(history)) for check in checks}
    if injects_violations:
        name = f"{len(INJECTIONS[history.job])} injected violations"
        results[name] = list(find_undetected_injections(history))
    for name, violations in results.items():
        print("FAIL" if violations else "pass", name, end="")
        print("", *violations, sep="\n    ")
    return any(results.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directories", type=Path, nargs="+", help="hold *.jsonl and SITE_ID.JOB.audit"
    )
    parser.add_argument("--faults", type=Path, required=True, help="CSV; see README.md")
    parser.add_argument(
        "--inject-violations", action="store_true", help="also check injected violations"
    )
    arguments = parser.parse_args()
    history = load_history(arguments.directories, arguments.faults)
    print_federation_summary(history)
    has_failed = run_checks(history, federation_promises.CHECKS, arguments.inject_violations)
    for job in workload.JOBS:
        print(f"\nJob {job}")
        print_job_summary(job_history := history.select_job(job))
        has_failed |= run_checks(job_history, promises.CHECKS, arguments.inject_violations)
    print("\nFAILED" if has_failed else "\npassed")
    return has_failed


if __name__ == "__main__":
    sys.exit(main())
