"""Seeded fault schedules of the production processes."""

import math
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from secagg.concurrency import get_core_count
from secagg.protocol.rounds.state import Phase
from tests.deterministic import added_time, faults
from tests.deterministic.federation import Layout
from tests.deterministic.schedules import run_minority_faults, run_schedule, set_diverging_third
from tests.deterministic.world import open_world

FULL_CORE_COUNT = 32
SHARD_SIZE = 10
SEED_COUNTS = {
    "minority": 350,
    "mixed": 230,
    "rival_leader": 40,
    "degraded": 50,
    "slow_cpu": 10,
    "varying_links": 10,
    "slow_uploads": 15,
    "early_plan": 10,
    "timed_early_plan": 6,
    "early_plan_mixed": 4,
    "early_plan_mismatch": 2,
    "faulty_site": 20,
    "too_few_trainers": 10,
    "changed_scale": 10,
    "cold_start": 10,
    "jumps_and_falls": 10,
    "pareto_counts": 10,
    "diverging_third": 20,
    "dominant_dropout": 10,
    "idle_sites": 4,
    "revealed_abort": 10,
    "drift": 2,
    "long_round": 1,
    "overload": 1,
}
"""On `FULL_CORE_COUNT` cores. Fewer cores run a proportional number of the first seeds."""


def list_shards():
    fraction = min(1.0, get_core_count() / FULL_CORE_COUNT)
    for kind, full_count in SEED_COUNTS.items():
        seeds = range(math.ceil(full_count * fraction))
        for start in seeds[::SHARD_SIZE]:
            yield pytest.param(kind, seeds[start : start + SHARD_SIZE], id=f"{kind}-{start}")


@pytest.mark.parametrize(("kind", "seeds"), list(list_shards()))
def test_schedules_keep_every_promise(kind, seeds):
    for seed in seeds:
        assert run_schedule(kind, seed).checker.head_version >= 1


@pytest.mark.parametrize("kind", ["minority", "varying_links"])
def test_schedule_replays_exactly_in_another_process(kind):
    fingerprints = [run_schedule(kind, seed).get_fingerprint() for seed in range(2)]

    for seed, fingerprint in enumerate(fingerprints):
        output = subprocess.check_output(
            [sys.executable, "-m", "tests.deterministic", kind, str(seed)],
            cwd=Path(__file__).parents[2],
            env=os.environ | {"PYTHONHASHSEED": str(seed)},
            text=True,
        )
        assert output.splitlines()[-1] == f"passed; fingerprint: {fingerprint}"
    assert fingerprints[0] != fingerprints[1]


@pytest.mark.parametrize("seed", range(4))
def test_one_hung_worker_of_two_costs_no_site(seed):
    layout = Layout(worker_count=2, site_count=8, sample_size=8, min_survivors=5, round_seconds=20)
    with open_world(seed, layout) as world:
        world.wait_for_version(1, layout.round_seconds)
        world.run_for(layout.round_seconds, lambda: world.phase == "upload")

        world.nodes_by_site[world.sites[0]].loops["worker-0"].block_until(math.inf)
        world.wait_for_version(3, 2 * layout.round_seconds)

    assert [len(survivors) for survivors in world.checker.survivor_sets] == [8, 8, 8]


@pytest.mark.parametrize(
    "fault",
    [faults.crash, faults.replace_disk, faults.pause, faults.isolate, faults.claim_next_epoch],
    ids=lambda fault: fault.__name__,
)
def test_faults_reach_every_phase(fault):
    """Only a run with an outlier has the phase `limits`."""
    counts = Counter()

    for seed in range(200):
        with open_world(seed, Layout()) as world:
            set_diverging_third(world)
            run_minority_faults(world, [fault])
        counts += world.event_counts
        if all(counts[fault.__name__, phase.value] for phase in Phase):
            return
    pytest.fail(f"some phase had no fault: {counts}")


@pytest.mark.parametrize(
    ("fault", "is_leader", "replica_count", "seed"),
    [
        (faults.slow_down_disk, True, 3, 2),
        (faults.slow_down_disk, True, 5, 0),
        (added_time.throttle_link, False, 5, 0),
        (added_time.throttle_link, True, 3, 20),
    ],
    ids=lambda value: getattr(value, "__name__", None),
)
def test_degraded_replica_adds_at_most_20_seconds(fault, is_leader, replica_count, seed):
    seconds = added_time.measure_added_seconds(fault, is_leader, replica_count, seed)

    assert seconds <= added_time.MAX_ADDED_SECONDS


@pytest.mark.parametrize(
    ("fault", "is_leader", "replica_count"),
    [
        (faults.slow_down_disk, True, 5),
        (added_time.throttle_link, True, 3),
        (added_time.throttle_link, False, 3),
        (faults.cut_one_path, True, 3),
    ],
    ids=lambda value: getattr(value, "__name__", None),
)
def test_degraded_replica_adds_at_most_20_seconds_with_every_seed(fault, is_leader, replica_count):
    """The seed selects the phase of the fault. Most time is added before the uploads."""
    for seed in (0, 1, 2, 6, 7):
        seconds = added_time.measure_added_seconds(fault, is_leader, replica_count, seed)

        assert seconds <= added_time.MAX_ADDED_SECONDS, f"{seed=}"


@pytest.mark.parametrize("seed", range(3))
def test_degraded_link_adds_at_most_20_seconds_however_the_sites_crash(monkeypatch, seed):
    """Each crash closes or resets at random, so a run and its baseline can differ in that."""
    monkeypatch.setattr(added_time, "kill_site", lambda world, index, _: world.sites[index].crash())
    healthy_intervals = added_time.measure_intervals(None, False, 3, seed)

    for fault, is_leader in [
        (added_time.throttle_link, True),
        (added_time.throttle_link, False),
        (faults.cut_one_path, True),
    ]:
        intervals = added_time.measure_intervals(fault, is_leader, 3, seed)
        for actual, healthy in zip(intervals, healthy_intervals, strict=True):
            assert actual - healthy <= added_time.MAX_ADDED_SECONDS, f"{fault=}, {is_leader=}"


@pytest.mark.parametrize("seed", range(4))
def test_severe_overload_causes_no_verdict(seed):
    assert not run_schedule("severe_overload", seed).degraded_names


def test_store_rejects_commits_of_a_superseded_leader():
    assert any(run_schedule("rival_leader", seed).store.conflict_count for seed in range(20))
