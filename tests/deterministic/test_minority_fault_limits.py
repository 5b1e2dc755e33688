"""Faults that still cost an attempt, a site or time. Most cases also run without their trigger."""

import asyncio
import collections

import pytest

from tests.deterministic import added_time, faults, network
from tests.deterministic.federation import Layout
from tests.deterministic.test_promise_limits import mark_known_failure
from tests.deterministic.world import open_world

PARAMETER_COUNT = 2**16
UPLOAD_BYTES = 3.3 * PARAMETER_COUNT


def parametrize_trigger(name, cause):
    failure = pytest.param(True, marks=mark_known_failure(f"PROM-95: {cause}"))
    return pytest.mark.parametrize(name, [False, failure])


def create_layout(site_count, min_survivors, round_seconds):
    return Layout(
        site_count=site_count,
        sample_size=site_count,
        min_survivors=min_survivors,
        parameter_count=PARAMETER_COUNT,
        round_seconds=round_seconds,
    )


def check_next_attempt(world, min_survivor_count):
    checker, attempt_count = world.checker, len(world.checker.attempts)
    checker.is_abort_allowed = checker.is_exclusion_allowed = True
    timeout_seconds = 3 * world.layout.round_seconds
    assert world.run_for(timeout_seconds, lambda: len(checker.attempts) > attempt_count)
    record = checker.attempts[attempt_count]
    if record.abort_reason or record.survivor_count < min_survivor_count:
        pytest.fail(
            f"abort_reason={record.abort_reason} survivor_count={record.survivor_count}, "
            f"expected a version with at least {min_survivor_count} survivors"
        )


@parametrize_trigger("has_dropouts", "the timeouts of dropouts and of a failover exceed 8 s")
def test_failover_fits_into_a_short_round(has_dropouts):
    """About every second seed fails, so the result does not depend on one of them."""
    for seed in range(12 if has_dropouts else 1):
        with open_world(seed, create_layout(8, 5, 8)) as world:
            world.wait_for_version(1, 8)
            world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
            for index, phase in enumerate(["keys", "shares", "upload"] if has_dropouts else []):
                assert world.run_for(8, lambda phase=phase: world.phase == phase)
                faults.isolate(world, world.sites[index], 100)
            assert world.run_for(8, lambda: world.phase == "reveal")
            faults.isolate(world, world.leader, 100)

            check_next_attempt(world, 5 if has_dropouts else 8)


@parametrize_trigger("is_short", "saturated CPUs need more than 8 s for an attempt's phases")
def test_saturated_replicas_publish(is_short):
    with open_world(0, create_layout(4, 3, 8 if is_short else 60)) as world:
        world.wait_for_version(1, 60)
        for node in world.nodes:
            node.cpu_slowdown = 50

        check_next_attempt(world, 4)


@parametrize_trigger("has_failover", "uploads that barely fit leave no time for a failover")
def test_uploads_after_long_trainers_are_counted(has_failover):
    training_seconds, upload_seconds = 20.5, 5
    with open_world(0, create_layout(5, 3, 30)) as world:
        produce_update = world.workload.produce_update

        async def train(index, model, context):
            await asyncio.sleep(training_seconds)
            return await produce_update(index, model, context)

        world.workload.produce_update, world.checker.max_error = train, 2e-4
        for site in world.sites:
            site.uplink.bytes_per_second = UPLOAD_BYTES / upload_seconds
        assert world.run_for(60, lambda: world.phase == "upload")
        world.run_for(0.85 * upload_seconds)
        assert world.phase == "upload"
        if has_failover:
            [(node, _)] = collections.Counter(world.nodes_by_site.values()).most_common(1)
            faults.pause(world, node, 30)

        check_next_attempt(world, 5)


@parametrize_trigger("has_failover", "the reserve does not cover a distant remaining replica")
def test_hung_trainer_leaves_time_to_publish_with_a_distant_replica(has_failover):
    upload_seconds = 6
    with open_world(0, create_layout(5, 3, 40)) as world:
        world.checker.max_error = 2e-4
        produce_update = world.workload.produce_update

        async def train(index, model, context):
            if (context.version, index) == (1, 4):
                await asyncio.Event().wait()
            return await produce_update(index, model, context)

        world.workload.produce_update = train
        for site in world.sites[:4]:
            site.uplink.bytes_per_second = UPLOAD_BYTES / upload_seconds
        world.wait_for_version(1, 40)
        next(node for node in world.nodes if node is not world.leader).latency = 0.07
        uplink = world.sites[0].uplink
        byte_count = uplink.byte_count + 0.85 * UPLOAD_BYTES
        assert world.run_for(40, lambda: uplink.byte_count > byte_count)
        assert len(world.checker.attempts) == 1
        if has_failover:
            faults.pause(world, world.leader, 40)

        check_next_attempt(world, 4)


@parametrize_trigger("is_degraded", "a degraded node accepts no site")
def test_site_that_reaches_only_one_follower_is_counted(is_degraded):
    with open_world(0, create_layout(4, 3, 60)) as world:
        world.checker.is_exclusion_allowed = True
        world.wait_for_version(1, 60)
        follower = next(node for node in world.nodes if node is not world.leader)
        for node in world.nodes:
            if node is not follower:
                world.network.block_path(world.sites[0], node, 1000)
        assert world.run_for(30, lambda: world.nodes_by_site[world.sites[0]] is follower)
        if is_degraded:
            faults.slow_down_disk(world, follower, 1000)
            assert world.run_for(30, lambda: follower.name in world.degraded_names)
        world.wait_for_version(world.checker.head_version + 2, 120)

        check_next_attempt(world, 4)


@mark_known_failure("PROM-95: TLS handshakes fill the link of a throttled leader")
def test_throttled_leader_adds_at_most_20_seconds_with_real_handshake_sizes(monkeypatch):
    """About every second seed fails. Each selects the phase `keys` or `shares` for the fault."""
    take_segment = network.Transport._take_segment

    def take_segment_with_certificates(transport):
        if (segment := take_segment(transport)) is network._HELLO:
            transport._network.reserve_path(transport._source, transport._target, 2000)
        return segment

    def throttle_link(world, machine, seconds):
        machine.set_link_rate(5000)

    monkeypatch.setattr(network.Transport, "_take_segment", take_segment_with_certificates)
    for seed in (seed for seed in range(48) if seed % len(added_time.PHASES) < 2):
        healthy_intervals = added_time.measure_intervals(None, False, 3, seed)
        intervals = added_time.measure_intervals(throttle_link, True, 3, seed)
        seconds = max(
            actual - healthy for actual, healthy in zip(intervals, healthy_intervals, strict=True)
        )
        if seconds > added_time.MAX_ADDED_SECONDS:
            pytest.fail(f"the fault added {seconds=:.1f} with {seed=}, expected at most 20")
