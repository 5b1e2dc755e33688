"""The time between four jobs' versions on saturated nodes, scaled down and in virtual time.

python -m benchmarks.four_jobs --node-rate 400 --seed 0
"""

import argparse
import itertools
import logging
import math

from secagg.protocol.rounds.state import Phase
from tests.deterministic import faults
from tests.deterministic.checker import parse_indexes
from tests.deterministic.shared_node_world import LINKS, ROUND_SECONDS, open_shared_node_world

_STEP_SECONDS = 30


def print_attempts(world, started_at):
    for job, checker in world.checkers.items():
        for record in checker.attempts:
            cut_off = [
                f"{reason.value}@{LINKS[index % len(LINKS)][1]}"
                for reason, indexes in record.exclusions.items()
                for index in parse_indexes(indexes)
            ]
            print(
                f"{job:8} {record.opened_at - started_at:5.0f} {record.ended_at - started_at:5.0f}",
                f"report={record.phase_seconds.get(Phase.REPORT, 0):.0f}",
                f"upload={record.phase_seconds.get(Phase.UPLOAD, 0):.0f}",
                record.version or record.abort_reason.value,
                *cut_off,
            )


def print_summary(world):
    intervals, durations, abort_count, cut_off_count = [], [], 0, 0
    for checker in world.checkers.values():
        published = [item for item in checker.attempts if item.version]
        intervals.append([b.ended_at - a.ended_at for a, b in itertools.pairwise(published)])
        durations += [item.ended_at - item.opened_at for item in published[1:]]
        abort_count += len(checker.attempts) - len(published)
        cut_off_count += sum(
            len(parse_indexes(indexes))
            for item in published
            for indexes in item.exclusions.values()
        )
    periods = [f"{max(items):.0f}" for items in zip(*intervals, strict=False)]
    print(
        f"longest_intervals={','.join(periods)}",
        f"mean_interval={sum(map(sum, intervals)) / sum(map(len, intervals)):.0f}",
        f"longest_round={max(durations):.0f} aborts={abort_count} cut_off={cut_off_count}",
        "GB=" + ",".join(f"{size / 1e9:.0f}" for size in world.bytes_by_kind.values()),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-rate", type=float, default=400, help="MB/s, both directions")
    parser.add_argument("--follower-fraction", type=float, default=1, help="of --node-rate")
    parser.add_argument("--staging-size", type=float, default=36, help="GB on each node")
    parser.add_argument("--sample-size", type=int, default=20)
    parser.add_argument("--versions", type=int, default=3)
    parser.add_argument("--loss-seconds", type=float, default=260, help="into the second period")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--verbose", action="store_true")
    arguments = parser.parse_args()
    with open_shared_node_world(
        arguments.seed,
        arguments.node_rate * 1e6,
        sample_size=arguments.sample_size,
        staging_size=arguments.staging_size * 1e9,
        log_level=logging.INFO if arguments.verbose else None,
    ) as world:
        checkers, loss_time = world.checkers.values(), None
        for checker in checkers:
            checker.is_abort_allowed = checker.is_exclusion_allowed = True
        follower = next(node for node in world.nodes if node is not world.leader)
        follower.set_link_rate(follower.downlink.bytes_per_second * arguments.follower_fraction)
        started_at = world.checker.state.updated_at - world.now
        print("seconds; MB/s", "; ".join(world.bytes_by_kind), "; phases")
        while min(checker.head_version for checker in checkers) < arguments.versions:
            sizes, state = list(world.bytes_by_kind.values()), world.checker.state
            if loss_time is None and world.checker.head_version and state.attempt:
                loss_time = state.attempt.opened_at - started_at + arguments.loss_seconds
                world.scheduler.call_at(
                    loss_time, lambda: faults.isolate(world, world.leader, math.inf)
                )
            world.run_for(_STEP_SECONDS)
            rates = (
                (new - old) / _STEP_SECONDS / 1e6
                for old, new in zip(sizes, world.bytes_by_kind.values(), strict=True)
            )
            attempts = (checker.state.attempt for checker in checkers)
            print(
                f"{world.now:5.0f}",
                *(f"{rate:5.0f}" for rate in rates),
                *(item.run.phase.value if item else "-" for item in attempts),
                *(f"{name}={weight:.2f}" for name, weight in sorted(world.get_weights().items())),
                flush=True,
            )
            if world.now > 3 * (1 + arguments.versions) * ROUND_SECONDS:
                break
        print_attempts(world, started_at)
        print_summary(world)


if __name__ == "__main__":
    main()
