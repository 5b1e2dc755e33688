"""Fail a machine, or all replicas, before each step of a procedure in turn."""

import argparse
import gc
import itertools
import sys

from tests.deterministic.supervised.schedules import PROCEDURES, STEP_FAULTS, run_step_crash


def sweep_steps(procedure, replica_count, first_index):
    """Return the number of runs that failed. The steps alternate between the kinds of fault."""
    variants = list(itertools.product(STEP_FAULTS, (False, True)))
    failure_count = 0
    for step_index in itertools.count(first_index):
        fault, is_total = variants[step_index % len(variants)]
        try:
            if not run_step_crash(procedure, replica_count, step_index, fault, is_total=is_total):
                break
        except Exception as error:
            failure_count += 1
            print(f"{step_index=} {fault.__name__} {is_total=}: {error!r}", flush=True)
    print(f"{procedure} with {replica_count=}: {failure_count} of {step_index} steps failed")
    return failure_count


def main():
    parser = argparse.ArgumentParser(prog=f"python -m {__package__}", description=__doc__)
    parser.add_argument("procedure", choices=PROCEDURES)
    parser.add_argument("replica_count", type=int, choices=[1, 3, 5])
    parser.add_argument("--first-index", type=int, default=0)
    arguments = parser.parse_args()
    gc.freeze()
    sys.exit(sweep_steps(arguments.procedure, arguments.replica_count, arguments.first_index) > 0)


if __name__ == "__main__":
    main()
