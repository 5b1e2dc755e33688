"""Replay one schedule with its log, or search a range of seeds for violations."""

import argparse
import gc
import sys
import time

from tests.deterministic import schedules
from tests.deterministic.supervised import schedules as supervised_schedules

KINDS = {kind: module for module in (schedules, supervised_schedules) for kind in module.KINDS}


def run_schedule(kind, seed, **options):
    return KINDS[kind].run_schedule(kind, seed, **options)


def search_seeds(kind, seeds):
    """Return the number of schedules that failed."""
    failure_count, started_at = 0, time.process_time()
    for seed in seeds:
        try:
            run_schedule(kind, seed)
        except Exception as error:
            failure_count += 1
            print(f"{kind} {seed}: {type(error).__name__}: {error}", flush=True)
    seconds = (time.process_time() - started_at) / len(seeds)
    print(f"{kind}: {failure_count} of {len(seeds)} failed; {seconds:.2f} CPU seconds each")
    return failure_count


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.deterministic", description=__doc__)
    parser.add_argument("kind", choices=KINDS)
    parser.add_argument("seed", type=int)
    parser.add_argument("--count", type=int, help="run this many seeds, and print only failures")
    parser.add_argument("--log-level", default="INFO", choices=["DEBUG", "INFO", "ERROR"])
    arguments = parser.parse_args()
    gc.freeze()
    if arguments.count:
        seeds = range(arguments.seed, arguments.seed + arguments.count)
        sys.exit(search_seeds(arguments.kind, seeds) > 0)
    world = run_schedule(arguments.kind, arguments.seed, log_level=arguments.log_level)
    print(f"passed; fingerprint: {world.get_fingerprint()}")


if __name__ == "__main__":
    main()
