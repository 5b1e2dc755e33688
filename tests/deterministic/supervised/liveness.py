"""Whenever a majority of the replicas runs and is connected, a version follows within 30 s.

    python -m tests.deterministic.supervised.liveness 3 --stride 50

A scenario has two steps. Each may block directed links for good, and one of them may restart
replicas with intact disks. One replica may also be distant, or lose packets from the first step on.
Replica 0 leads at the start. Three replicas are enumerated, and five are sampled.
"""

import argparse
import gc
import itertools
import random
import sys
from typing import NamedTuple

from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.schedules import FOREVER_SECONDS, inject_fault
from tests.deterministic.supervised import procedures
from tests.deterministic.supervised.schedules import allow_lost_attempts
from tests.deterministic.supervised.world import open_supervised_world

MAX_STALL_SECONDS = 30.0
SHORT_GAP_SECONDS, LONG_GAP_SECONDS = 4.0, 25.0
"""The long gap suffices to remove a lost replica, and to add one that has returned."""
_RESTART_SECONDS = 0.5
_DISTANT_LATENCY_SECONDS = 0.05
"""One way. The network adds up to as much again, so a round trip takes 150 ms on average."""
_SAMPLE_COUNT = 2000


class Scenario(NamedTuple):
    replica_count: int = 3
    first_links: tuple = ()
    """The (source, target) pairs that the first step blocks."""
    second_links: tuple = ()
    gap_seconds: float = LONG_GAP_SECONDS
    restarted: tuple = ()
    restarts_first: bool = False
    lossy: int | None = None
    distant: int | None = None


def list_links(*pairs):
    """Return both directions of each pair."""
    return tuple(link for pair in pairs for link in (pair, pair[::-1]))


def _is_connected(scenario, first, second):
    blocked = {*scenario.first_links, *scenario.second_links}
    return scenario.lossy not in (first, second) and blocked.isdisjoint(list_links((first, second)))


def is_progress_required(scenario):
    """A restart beside a member that has just been lost waits for it, as any rebuild must."""
    indexes = range(scenario.replica_count)
    has_majority = any(
        all(_is_connected(scenario, *pair) for pair in itertools.combinations(group, 2))
        for group in itertools.combinations(indexes, len(indexes) // 2 + 1)
    )
    if not (has_majority and scenario.restarted):
        return has_majority
    if any(all(i == j or _is_connected(scenario, i, j) for j in indexes) for i in indexes):
        return True
    if scenario.gap_seconds < LONG_GAP_SECONDS:
        return False
    if scenario.restarts_first:
        return is_progress_required(scenario._replace(second_links=(), gap_seconds=0.0))
    return not scenario.second_links


def _list_subsets(items):
    sizes = range(len(items) + 1)
    return [subset for size in sizes for subset in itertools.combinations(items, size)]


def _enumerate_scenarios():
    links = list(itertools.permutations(range(3), 2))
    conditions = [{}, *({name: index} for name in ("lossy", "distant") for index in range(3))]
    restarts = [((), False), *itertools.product(_list_subsets(range(3))[1:], (False, True))]
    for first in _list_subsets(links):
        for second, gap_seconds, restart, condition in itertools.product(
            _list_subsets([link for link in links if link not in first]),
            (SHORT_GAP_SECONDS, LONG_GAP_SECONDS),
            restarts,
            conditions,
        ):
            yield Scenario(3, first, second, gap_seconds, *restart, **condition)


def _draw_scenario(generator, replica_count):
    indexes = range(replica_count)
    links = generator.sample(list(itertools.permutations(indexes, 2)), generator.randint(1, 9))
    first_count = generator.randint(0, len(links))
    return Scenario(
        replica_count,
        tuple(links[:first_count]),
        tuple(links[first_count:]),
        generator.choice([SHORT_GAP_SECONDS, LONG_GAP_SECONDS]),
        tuple(generator.sample(indexes, generator.randint(0, replica_count))),
        generator.random() < 0.5,
        **generator.choice([{}, {"lossy": links[0][0]}, {"distant": links[0][1]}]),
    )


def list_scenarios(replica_count):
    """The order is random but fixed, so that every slice is a sample."""
    generator = random.Random(replica_count)
    scenarios = (
        _enumerate_scenarios()
        if replica_count == 3
        else (_draw_scenario(generator, replica_count) for _ in range(_SAMPLE_COUNT))
    )
    scenarios = list(filter(is_progress_required, scenarios))
    generator.shuffle(scenarios)
    return scenarios


def _lose_packets(world, node):
    """The node hears nothing for half of the time. Retransmissions back off, as in TCP."""
    seconds = world.generator.expovariate(1.0)
    for machine in world.network.machines_by_host.values():
        world.network.block_direction(machine, node, seconds)
    world.scheduler.call_later(
        seconds + world.generator.expovariate(1.0), _lose_packets, world, node
    )


def run_scenario(scenario, seed=0, log_level=None):
    """Return the time from the second step to the second version, or raise the first violation.

    The first version may have been committed before that step.
    """
    layout = Layout(replica_count=scenario.replica_count, round_seconds=20.0)
    with open_supervised_world(f"{scenario} {seed}", layout, log_level=log_level) as world:
        allow_lost_attempts(world)
        world.workload.max_training_seconds = 3.0
        world.wait_for_version(1, 60)
        procedures.wait_until_healed(world)
        nodes = sorted(world.nodes, key=lambda node: node is not world.leader)
        if scenario.distant is not None:
            nodes[scenario.distant].latency = _DISTANT_LATENCY_SECONDS
        if scenario.lossy is not None:
            _lose_packets(world, nodes[scenario.lossy])
        for is_first, links in ((True, scenario.first_links), (False, scenario.second_links)):
            for source, target in links:
                world.log(f"FAULT {nodes[target]} no longer hears {nodes[source]}")
                world.network.block_direction(nodes[source], nodes[target], FOREVER_SECONDS)
            for index in scenario.restarted if is_first == scenario.restarts_first else ():
                inject_fault(world, faults.crash, nodes[index], _RESTART_SECONDS)
            world.run_for(scenario.gap_seconds * is_first)
        started_at = world.now
        for _ in range(2):
            world.wait_for_version(world.checker.head_version + 1, MAX_STALL_SECONDS)
        return world.now - started_at


def main():
    parser = argparse.ArgumentParser(prog=f"python -m {__spec__.name}", description=__doc__)
    parser.add_argument("replica_count", type=int, choices=[3, 5])
    parser.add_argument("--first-index", type=int, default=0)
    parser.add_argument("--stride", type=int, default=1, help="run only every n-th scenario")
    parser.add_argument("--replay", action="store_true", help="run the first one, with its log")
    arguments = parser.parse_args()
    scenarios = list_scenarios(arguments.replica_count)
    gc.freeze()
    if arguments.replay:
        print(scenario := scenarios[arguments.first_index])
        run_scenario(scenario, log_level="INFO")
        return
    failure_count = 0
    indexes = range(arguments.first_index, len(scenarios), arguments.stride)
    for index in indexes:
        try:
            print(f"{index}: {run_scenario(scenarios[index]):.1f} s", flush=True)
        except Exception as error:
            failure_count += 1
            print(f"{index}: {scenarios[index]}: {error!r}", flush=True)
    print(f"{failure_count} of {len(indexes)} scenarios failed")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
