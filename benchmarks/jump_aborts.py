"""Count how often a jump in update size aborts an attempt, on virtual time.

python -m benchmarks.jump_aborts --jump 12 --dropout-fraction 0.15 --run-count 20

The 60 slow sites have the alliance's transfer times, divided by 10. In the round of the jump, each
site may crash at a uniformly random time, and returns after the attempt.
"""

import argparse

from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

SITE_COUNT, SLOW_SITE_COUNT, JUMP_VERSION = 64, 60, 3
LAYOUT = Layout(
    replica_count=1,
    site_count=SITE_COUNT,
    sample_size=SITE_COUNT,
    min_survivors=40,
    parameter_count=2**18,
    round_seconds=60,
)
SLOW_RATE = 4 * LAYOUT.parameter_count / 32
JUMP_ROUND_SECONDS = 44.0


def run_jump(seed, jump, dropout_fraction):
    """Return the records of the attempts that the version with the jump needed."""
    with open_world(seed, LAYOUT) as world:
        checker, generator = world.checker, world.generator
        checker.max_error, world.workload.max_training_seconds = 2e-4, 6.0
        world.workload.scales_by_version[JUMP_VERSION - 1] = jump
        for site in world.sites[:SLOW_SITE_COUNT]:
            site.set_link_rate(SLOW_RATE)
        world.wait_for_version(JUMP_VERSION - 1, 4 * LAYOUT.round_seconds)
        checker.is_abort_allowed = checker.is_exclusion_allowed = True
        for site in generator.sample(world.sites, round(dropout_fraction * SITE_COUNT)):
            delay_seconds = generator.uniform(0, JUMP_ROUND_SECONDS)
            down_seconds = LAYOUT.round_seconds - delay_seconds
            world.scheduler.call_later(delay_seconds, faults.crash, world, site, down_seconds)
        world.wait_for_version(JUMP_VERSION, 4 * LAYOUT.round_seconds)
        return checker.attempts[JUMP_VERSION - 1 :]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--jump", type=float, default=12.0)
    parser.add_argument("--dropout-fraction", type=float, default=0.15)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--run-count", type=int, default=20)
    arguments = parser.parse_args()
    abort_count = 0
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.run_count):
        records = run_jump(seed, arguments.jump, arguments.dropout_fraction)
        abort_count += len(records) > 1
        reasons = [record.abort_reason.value for record in records[:-1]]
        seconds = records[-1].ended_at - records[0].opened_at
        print(f"seed={seed} abort_reasons={reasons} seconds={seconds:.1f}", flush=True)
    print(f"{abort_count} of {arguments.run_count} jumps aborted an attempt")


if __name__ == "__main__":
    main()
