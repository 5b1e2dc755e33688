"""The time that a lasting fault of one replica adds to a round with `round_seconds=600`.

    python -m tests.deterministic.added_time [--count SEEDS] [--match REGEX]

The rounds take seconds without a fault, so no slow site hides any part of the delay.
"""

import argparse
import functools
import gc
import itertools
import math
import random
import re
import statistics
import sys

from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.schedules import FOREVER_SECONDS, inject_fault, select_node
from tests.deterministic.world import open_world

MAX_ADDED_SECONDS = 20.0
PHASES = ("keys", "shares", "upload", "confirm", "reveal", "publish")
_PARAMETER_COUNT = 2**17
_SITE_COUNT = 9
_DROPOUT_COUNT = 2


def throttle_link(world, machine, seconds):
    """The rate is to this model what 10 Mbps is to 20 million parameters."""
    machine.set_link_rate(10e6 / 8 * _PARAMETER_COUNT / 20e6)


FAULTS = (
    throttle_link,
    faults.slow_down_disk,
    faults.stall_disk,
    faults.fill_disk,
    faults.flip_bits,
    faults.slow_down_cpu,
    faults.pause_process,
    faults.cut_one_path,
    faults.cut_off_peers,
    faults.cut_off_sites,
    faults.step_clock,
    faults.lose_power,
)


def kill_site(world, index, seed):
    """The leader waits 6 s after a reset, so a run and its baseline must end the same way."""
    site, is_reset = world.sites[index], random.Random(f"{seed} {index}").random() < 0.5
    for transport in world.network.list_transports(site):
        (transport.abort if is_reset else transport.close)()
    site.crash()


def measure_intervals(fault, is_leader, replica_count, seed, log_level=None):
    """Return the seconds to versions 2 and 3. Two sites are killed in the first of those rounds."""
    layout = Layout(
        replica_count=replica_count,
        site_count=_SITE_COUNT,
        sample_size=_SITE_COUNT,
        min_survivors=2 * _SITE_COUNT // 3,
        parameter_count=_PARAMETER_COUNT,
        round_seconds=600.0,
    )
    with open_world(f"added_time {seed}", layout, log_level=log_level) as world:
        world.checker.max_error, world.workload.max_training_seconds = 2e-4, 0.5
        world.wait_for_version(1, layout.round_seconds)
        times, fault_phase = [world.now], PHASES[seed % len(PHASES)]
        dropout_indexes = world.generator.sample(range(_SITE_COUNT), _DROPOUT_COUNT)
        world.checker.faulty_sites.update(dropout_indexes)
        for phase in sorted({fault_phase, "upload"}, key=PHASES.index):
            world.run_for(layout.round_seconds, lambda phase=phase: world.phase == phase)
            if phase == "upload":
                for index in dropout_indexes:
                    kill_site(world, index, seed)
                world.run_for(0.5 * world.generator.random(), lambda: world.phase != "upload")
            if phase == fault_phase and fault is not None:
                inject_fault(world, fault, select_node(world, is_leader), FOREVER_SECONDS)
        world.wait_for_version(2, layout.round_seconds)
        times.append(world.now)
        for index in dropout_indexes:
            world.sites[index].boot()
        world.wait_for_version(3, layout.round_seconds)
        times.append(world.now)
    return [end - start for start, end in itertools.pairwise(times)]


@functools.cache
def _measure_healthy_intervals(replica_count, seed):
    return measure_intervals(None, False, replica_count, seed)


def measure_added_seconds(fault, is_leader, replica_count, seed):
    """Return the larger delay of the two rounds. An abort or an excluded live site raises."""
    intervals = measure_intervals(fault, is_leader, replica_count, seed)
    healthy_intervals = _measure_healthy_intervals(replica_count, seed)
    return max(
        actual - healthy for actual, healthy in zip(intervals, healthy_intervals, strict=True)
    )


def main():
    parser = argparse.ArgumentParser(prog=f"python -m {__spec__.name}", description=__doc__)
    parser.add_argument("--count", type=int, default=len(PHASES), help="seeds for each row")
    parser.add_argument("--match", default="", help="run the rows whose name matches this regex")
    arguments = parser.parse_args()
    gc.freeze()
    max_seconds = 0.0
    for fault, replica_count, is_leader in itertools.product(FAULTS, (3, 5), (True, False)):
        name = f"{fault.__name__}-{'leader' if is_leader else 'follower'}-{replica_count}"
        if not re.search(arguments.match, name):
            continue
        seconds = []
        for seed in range(arguments.count):
            try:
                seconds.append(measure_added_seconds(fault, is_leader, replica_count, seed))
            except Exception as error:
                print(f"{name} seed={seed}: {type(error).__name__}: {error}")
                seconds.append(math.inf)
        max_seconds = max(max_seconds, *seconds)
        print(
            f"{name}: median {statistics.median(seconds):.1f} s, maximum {max(seconds):.1f} s "
            f"with seed={seconds.index(max(seconds))}",
            flush=True,
        )
    sys.exit(max_seconds > MAX_ADDED_SECONDS)


if __name__ == "__main__":
    main()
