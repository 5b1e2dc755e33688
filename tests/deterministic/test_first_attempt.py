"""The first attempt, which nothing has measured before, has the deadline of any other.

Site 0 needs about 28 s of a 54 s window for its upload, which cannot start before the last report.
Its uploads are deferred only if it has reported in time, and another trainer has used that time up.
"""

import asyncio
import functools

import pytest

from secagg.protocol.operations import AbortReason
from tests.deterministic.checker import parse_indexes
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

LAYOUT = Layout(parameter_count=2**19, round_seconds=60)


async def delay_result(seconds, result):
    await asyncio.sleep(seconds)
    return result


def run_first_round(slow_site_seconds, other_seconds, allowed_abort_reasons=()):
    """The arguments are the training times of site 0, and of the last of the other sites."""
    with open_world(0, LAYOUT) as world:
        world.checker.max_error, world.checker.is_exclusion_allowed = 2e-4, True
        world.checker.allowed_abort_reasons = set(allowed_abort_reasons)
        durations = (slow_site_seconds, 1, other_seconds / 2, other_seconds)
        for index, seconds in enumerate(durations):
            world.workload.bugs_by_site[index] = functools.partial(delay_result, seconds)
        world.sites[0].uplink.bytes_per_second = 4 * LAYOUT.parameter_count / 40
        world.wait_for_version(1, 3 * LAYOUT.round_seconds)

    for record in world.checker.attempts:
        assert record.ended_at - record.opened_at <= LAYOUT.round_seconds
    return world.checker.attempts


@pytest.mark.parametrize("training_seconds", [(2, 2), (15, 9), (5, 21), (23, 19)], ids=str)
def test_first_attempt_counts_a_slow_site_that_has_time(training_seconds):
    [record] = run_first_round(*training_seconds)

    assert not record.exclusions


@pytest.mark.parametrize("training_seconds", [(23, 45), (35, 30), (41, 34), (45, 45)], ids=str)
def test_first_attempt_ends_within_round_seconds(training_seconds):
    [record] = run_first_round(*training_seconds)

    assert all(parse_indexes(indexes) == [0] for indexes in record.exclusions.values())


@pytest.mark.parametrize("training_seconds", [(2, 35), (16, 45)], ids=str)
def test_slow_site_that_only_a_long_trainer_delays_is_counted_in_the_retry(training_seconds):
    deferred, record = run_first_round(*training_seconds, [AbortReason.UPLOADS_DEFERRED])

    assert not deferred.exclusions and not record.exclusions
    assert record.ended_at - record.opened_at < 32


@pytest.mark.parametrize("seed", range(8))
def test_random_training_times_defer_only_uploads_that_a_long_trainer_delays(seed):
    with open_world(seed, LAYOUT) as world:
        world.checker.max_error, world.checker.is_exclusion_allowed = 2e-4, True
        world.checker.allowed_abort_reasons = {AbortReason.UPLOADS_DEFERRED}
        world.workload.max_training_seconds = 45
        world.sites[0].uplink.bytes_per_second = 4 * LAYOUT.parameter_count / 40
        produce_update, seconds_by_site = world.workload.produce_update, {}

        async def measure_training(index, model, context):
            started_at = world.now
            update = await produce_update(index, model, context)
            seconds_by_site[index] = world.now - started_at
            return update

        world.workload.produce_update = measure_training
        world.wait_for_version(1, 3 * LAYOUT.round_seconds)

    *deferrals, last_record = world.checker.attempts
    for record in world.checker.attempts:
        assert record.ended_at - record.opened_at <= LAYOUT.round_seconds
    assert all(parse_indexes(indexes) == [0] for indexes in last_record.exclusions.values())
    if deferrals:
        [deferred] = deferrals
        assert not deferred.exclusions and not last_record.exclusions
        slow_site_seconds = seconds_by_site.pop(0)
        assert max(seconds_by_site.values()) > max(slow_site_seconds, 24)
        pytest.xfail("PROM-89: the first round is expected to take one attempt")
