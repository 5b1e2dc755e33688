"""Check one federation's records against each promise. Exits with 1 after any violation."""

import argparse
import sys
from collections import Counter
from itertools import pairwise
from pathlib import Path

from history import load_history
from injections import INJECTIONS, find_undetected_injections
from promises import CHECKS


def print_summary(history):
    print("client events:", dict(Counter(record["event"] for record in history.events)))
    print("audit events:", dict(Counter(record["event"] for record in history.audit)))
    print("uploads by node:", dict(Counter(r["node"] for r in history.list_events("received"))))
    times = sorted(entry["seen_at"] for entry in history.get_entries().values())
    print("versions:", len(times) - 1)
    print("attempts with an early plan:", len(history.get_early_runs()))
    statuses = history.get_statuses()
    for fault in history.faults:
        gaps = [b - a for a, b in pairwise(times) if a < fault.end and b > fault.start]
        leaders = [status["leader"] for status in statuses if status["seen_at"] < fault.start]
        leader = leaders[-1] if leaders else None
        print(
            f"  {fault.description}: longest round {max(gaps, default=float('inf')):.0f} s,",
            "majority" if history.is_majority_fault(fault) else "",
            "leader hit" if leader in fault.replicas else "",
        )
    aborts = [str(status["last_abort"]) for status in statuses if status["last_abort"]]
    for abort in dict.fromkeys(aborts):
        print("abort:", abort)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="hold *.jsonl and SITE_ID.audit")
    parser.add_argument("--faults", type=Path, required=True, help="CSV; see README.md")
    parser.add_argument(
        "--inject-violations", action="store_true", help="also check injected violations"
    )
    arguments = parser.parse_args()
    history = load_history(arguments.directories, arguments.faults)
    print_summary(history)
    results = {check.__name__: list(check(history)) for check in CHECKS}
    if arguments.inject_violations:
        results[f"{len(INJECTIONS)} injected violations"] = list(
            find_undetected_injections(history)
        )
    for name, violations in results.items():
        print(
            "FAIL" if violations else "pass", name, *violations, sep="\n    " if violations else " "
        )
    return any(results.values())


if __name__ == "__main__":
    sys.exit(main())
