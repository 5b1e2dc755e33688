"""Long trainers on fast links beside slow links. The checker fails if a live site is left out.

The window has 54 s. A slow site's upload takes about 22 s, and the long trainer 48 s.
"""

import asyncio
import contextlib
import dataclasses
import time

import pytest

from secagg.protocol.descriptor import Descriptor
from secagg.protocol.messages import Status
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.early_plan_timing import EarlyPlanTiming
from secagg.protocol.wire import decode
from tests.deterministic.checker import parse_bitmap
from tests.deterministic.federation import Layout
from tests.deterministic.world import SiteMonitor, open_world

LAYOUT = Layout(site_count=5, sample_size=5, min_survivors=3, parameter_count=2**18)
SLOW_RATE = 4 * LAYOUT.parameter_count / 32
SLOW_SITE, LONG_TRAINER = 0, 4
LONG_SECONDS = 48


@contextlib.contextmanager
def open_mixed_world(training_seconds, seed=0, **changes):
    """`training_seconds` is by roster index. A value may be a function of the call's context."""
    with open_world(seed, dataclasses.replace(LAYOUT, **changes)) as world:
        produce_update = world.workload.produce_update

        async def train(index, model, context):
            seconds = training_seconds.get(index, 1)
            await asyncio.sleep(seconds(context) if callable(seconds) else seconds)
            return await produce_update(index, model, context)

        world.workload.produce_update = train
        world.checker.max_error = 2e-4
        world.checker.allowed_abort_reasons = {AbortReason.UPLOADS_DEFERRED}
        world.sites[SLOW_SITE].uplink.bytes_per_second = SLOW_RATE
        yield world


def get_duration(record):
    return record.ended_at - record.opened_at


def list_outcomes(world):
    return [(record.abort_reason, record.has_early_plan) for record in world.checker.attempts]


@pytest.mark.xfail(strict=True, reason="PROM-89: a first round has no forecast for an early plan")
def test_long_trainer_beside_a_slow_link_costs_no_attempt_in_the_first_round():
    with open_mixed_world({LONG_TRAINER: LONG_SECONDS}) as world:
        world.wait_for_version(1, 300)

    assert len(world.checker.attempts) == 1


def test_first_round_defers_its_uploads_and_later_rounds_end_with_the_long_trainer():
    with open_mixed_world({LONG_TRAINER: LONG_SECONDS}) as world:
        world.wait_for_version(3, 300)

    deferral = (AbortReason.UPLOADS_DEFERRED, False)
    assert list_outcomes(world) == [deferral, (None, False), (None, True), (None, True)]
    assert world.checker.survivor_sets == [set(range(5))] * 3
    assert get_duration(world.checker.attempts[1]) < 30
    assert all(get_duration(record) < LONG_SECONDS + 2 for record in world.checker.attempts[2:])


@pytest.mark.parametrize(
    ("burst_bytes", "training_seconds"),
    [(6_000, 38), (10_000, 38), (16_000, LONG_SECONDS), (16_000, 38)],
)
def test_slow_site_whose_uplink_allows_a_burst_is_counted(burst_bytes, training_seconds):
    """The burst is a large part of the smallest probe, which then overstates the rate."""
    with open_mixed_world({LONG_TRAINER: training_seconds}) as world:
        world.sites[SLOW_SITE].uplink.burst_bytes = burst_bytes
        world.wait_for_version(4, 400)

    assert world.checker.survivor_sets == [set(range(5))] * 4


@pytest.mark.parametrize("rate_factor", [1.0, 0.85])
def test_site_that_no_plan_can_count_does_not_prevent_an_early_plan(rate_factor):
    late_site = 1
    training_seconds = {LONG_TRAINER: LONG_SECONDS, late_site: LONG_SECONDS - 1}
    with open_mixed_world(training_seconds) as world:
        world.checker.faulty_sites = {late_site}
        for index in (SLOW_SITE, late_site):
            world.sites[index].uplink.bytes_per_second = rate_factor * SLOW_RATE
        world.wait_for_version(3, 400)

    assert list_outcomes(world)[2:] == [(None, True), (None, True)]
    assert all(survivors >= {0, 2, 3, 4} for survivors in world.checker.survivor_sets)


def test_short_trainers_keep_the_measured_plan_and_a_new_long_one_costs_no_attempt():
    training_seconds = {}
    with open_mixed_world(training_seconds) as world:
        world.wait_for_version(2, 200)
        training_seconds[LONG_TRAINER] = LONG_SECONDS
        world.wait_for_version(3, 100)
        del training_seconds[LONG_TRAINER]
        world.wait_for_version(5, 200)

    assert [is_early for _, is_early in list_outcomes(world)] == [False, False, True, False, False]
    sizes = [record.narrow_upload_bytes for record in world.checker.attempts]
    assert 1 < 8 * (sizes[2] - sizes[1]) / LAYOUT.parameter_count <= 6


def test_deferral_repeats_its_sample_and_keeps_the_announced_one():
    training_seconds = dict.fromkeys(range(1, 8), LONG_SECONDS)
    with open_mixed_world(training_seconds, site_count=8, sample_size=7, min_survivors=5) as world:
        samples = []
        for number in (1, 2):
            assert world.run_for(
                200,
                lambda number=number: (
                    world.phase == "report" and world.checker.state.attempt_count == number
                ),
            )
            state = world.checker.state
            samples.append(
                (decode(state.attempt.run.descriptor, Descriptor).sample, state.next_sample)
            )
        world.wait_for_version(1, 100)

    assert list_outcomes(world) == [(AbortReason.UPLOADS_DEFERRED, False), (None, False)]
    assert samples[0] == samples[1]


def test_deferred_uploads_do_not_wait_for_a_hung_trainer_again():
    with open_mixed_world({LONG_TRAINER: 10**4}) as world:
        world.checker.faulty_sites = {LONG_TRAINER}
        world.wait_for_version(2, 300)

    assert [reason for reason, _ in list_outcomes(world)][1:] == [None, None]
    assert world.checker.attempts[1].phase_seconds["report"] < 2


def test_trainer_that_always_hangs_beside_a_very_slow_link_costs_only_the_first_attempt():
    with open_mixed_world({LONG_TRAINER: 10**4}) as world:
        world.checker.faulty_sites = {LONG_TRAINER}
        world.sites[SLOW_SITE].uplink.bytes_per_second = 0.6 * SLOW_RATE
        world.wait_for_version(4, 400)

    assert [reason for reason, _ in list_outcomes(world)][1:] == [None] * 4


def test_trainers_deadline_follows_its_own_link_once_a_forecast_exists():
    durations = []

    def use_deadline(context):
        durations.append(context.deadline - time.time())
        return durations[-1]

    with open_mixed_world({LONG_TRAINER: use_deadline}) as world:
        world.wait_for_version(3, 300)

    assert list_outcomes(world)[-2:] == [(None, True)] * 2
    assert min(durations[1:]) > LONG_SECONDS


@pytest.mark.parametrize(("upload_seconds", "is_early"), [(30, True), (42, False)])
def test_early_plan_never_takes_the_time_of_a_link_that_barely_fits(
    monkeypatch, upload_seconds, is_early
):
    monkeypatch.setattr(EarlyPlanTiming, "is_plan_due", lambda *_: True)
    with open_mixed_world({SLOW_SITE: 4, LONG_TRAINER: 5}) as world:
        narrow_size = 20 * LAYOUT.parameter_count / 8
        world.sites[SLOW_SITE].uplink.bytes_per_second = narrow_size / upload_seconds
        world.wait_for_version(2, 200)

    assert list_outcomes(world) == [(None, False), (None, is_early)]


def test_wait_for_a_slow_site_that_never_reports_needs_no_early_plan():
    with open_mixed_world(
        {SLOW_SITE: 10**4}, site_count=6, sample_size=6, min_survivors=4
    ) as world:
        world.checker.faulty_sites = {SLOW_SITE}
        world.sites[1].uplink.bytes_per_second = 3 * SLOW_RATE
        world.wait_for_version(2, 300)

    assert list_outcomes(world) == [(None, False)] * 2
    assert world.checker.survivor_sets == [set(range(1, 6))] * 2


@pytest.mark.parametrize("training_seconds", [1, 15, 24])
def test_plan_is_measured_while_it_counts_every_site(training_seconds):
    """One site has a slow downlink too. The updates grow 1,000-fold in every round."""
    with open_mixed_world({LONG_TRAINER: training_seconds}) as world:
        world.checker.allowed_abort_reasons = set()
        world.sites[1].downlink.bytes_per_second = SLOW_RATE
        world.workload.scales_by_version = {0: 1e-3, 1: 1e-3, 2: 1.0, 3: 1e3}
        world.wait_for_version(4, 400)

    assert list_outcomes(world) == [(None, False)] * 4


def test_hung_trainer_on_fast_links_costs_no_attempt_when_the_updates_jump():
    training_seconds = {}
    with open_mixed_world(training_seconds) as world:
        world.checker.faulty_sites, world.checker.allowed_abort_reasons = {LONG_TRAINER}, set()
        world.sites[SLOW_SITE].uplink.bytes_per_second = world.sites[1].uplink.bytes_per_second
        world.workload.scales_by_version = {2: 1e-6}
        world.wait_for_version(2, 200)
        training_seconds[LONG_TRAINER] = 10**4
        world.wait_for_version(3, 60)

    assert list_outcomes(world) == [(None, False)] * 3


@pytest.mark.parametrize("seconds", [51, 52, 53, 53.5, 53.9, 54])
def test_leader_that_is_lost_while_a_hung_trainer_is_awaited_costs_no_attempt(seconds):
    training_seconds = {}
    with open_mixed_world(training_seconds) as world:
        world.checker.faulty_sites, world.checker.allowed_abort_reasons = {LONG_TRAINER}, set()
        world.sites[SLOW_SITE].uplink.bytes_per_second = world.sites[1].uplink.bytes_per_second
        world.wait_for_version(1, 200)
        training_seconds[LONG_TRAINER] = 10**4
        assert world.run_for(60, lambda: world.phase == "keys")
        world.run_for(seconds)
        world.leader.lose_power()
        world.wait_for_version(2, 60)

    assert list_outcomes(world) == [(None, False)] * 2


@pytest.mark.parametrize("training_seconds", [29, 31])
def test_upload_that_a_trainer_delays_a_little_gets_the_extension_instead_of_a_deferral(
    training_seconds,
):
    with open_mixed_world({LONG_TRAINER: training_seconds}) as world:
        world.checker.allowed_abort_reasons = set()
        world.wait_for_version(1, 200)

    assert world.checker.survivor_sets == [set(range(5))]


def test_delayed_upload_that_is_slower_than_predicted_gets_the_extension():
    with open_mixed_world({LONG_TRAINER: 26}) as world:
        world.checker.allowed_abort_reasons = set()
        assert world.run_for(200, lambda: world.phase == "upload")
        run, attempt = world.checker.state.attempt.run, world.checker.state.attempt
        assert run.has_extended_uploads
        world.sites[SLOW_SITE].uplink.bytes_per_second *= 0.78
        world.wait_for_version(1, 60)

    assert world.checker.attempts[0].ended_at > attempt.upload_deadline


@pytest.mark.parametrize("scale", [50, 0.05])
def test_site_that_leaves_after_its_early_upload_is_counted_despite_a_jump(scale):
    with open_mixed_world({LONG_TRAINER: LONG_SECONDS}) as world:
        world.sites[SLOW_SITE].uplink.bytes_per_second = 2 * SLOW_RATE
        world.workload.scales_by_version = {1: scale}
        world.wait_for_version(1, 200)

        def has_uploaded():
            attempt = world.checker.state.attempt
            checkpoints = attempt.run.checkpoints if attempt else ()
            return any(1 in parse_bitmap(item.members) for item in checkpoints)

        assert world.run_for(60, has_uploaded)
        world.sites[1].lose_power()
        world.wait_for_version(2, 60)

    assert list_outcomes(world)[-1] == (None, True)
    assert world.checker.survivor_sets[1] == set(range(5))


def test_changed_scale_costs_two_attempts_and_no_site():
    with open_mixed_world({LONG_TRAINER: LONG_SECONDS}) as world:
        world.checker.allowed_abort_reasons.add(AbortReason.EARLY_PLAN_MISMATCH)
        world.workload.scales_by_version = dict.fromkeys([1, 2, 3], 1e-3)
        world.wait_for_version(4, 500)

    mismatch = (AbortReason.EARLY_PLAN_MISMATCH, True)
    measured, deferral = (None, False), (AbortReason.UPLOADS_DEFERRED, False)
    assert list_outcomes(world)[2:] == [mismatch, measured, deferral, measured, (None, True)]
    assert "too small for its step" in world.checker.attempts[2].abort_message


@pytest.mark.parametrize(
    ("scale", "expected_states"),
    [(1.0, ["pending", "stored", "committed"]), (1e-3, ["pending", "stored"])],
    ids=["verified", "mismatch"],
)
def test_site_is_told_of_a_commit_only_once_the_early_plan_is_verified(
    monkeypatch, scale, expected_states
):
    states_by_run = {}

    def on_received(self, message):
        if isinstance(message, Status) and message.run and self._machine is world.sites[1]:
            states_by_run.setdefault(message.run, {})[message.upload_state.value] = None

    monkeypatch.setattr(SiteMonitor, "on_received", on_received)
    with open_mixed_world({LONG_TRAINER: LONG_SECONDS}) as world:
        world.checker.allowed_abort_reasons.add(AbortReason.EARLY_PLAN_MISMATCH)
        world.workload.scales_by_version = {1: scale}
        assert world.run_for(300, lambda: len(world.checker.attempts) == 3)

    assert world.checker.attempts[2].has_early_plan
    assert list(list(states_by_run.values())[2]) == expected_states


def test_retry_after_a_mismatch_leaves_time_for_its_uploads_beside_a_hung_trainer():
    with open_mixed_world({LONG_TRAINER: 10**4}) as world:
        world.checker.faulty_sites = {LONG_TRAINER}
        world.checker.allowed_abort_reasons.add(AbortReason.EARLY_PLAN_MISMATCH)
        world.workload.scales_by_version = {1: 1e-3}
        world.wait_for_version(2, 400)

    assert list_outcomes(world)[2:] == [(AbortReason.EARLY_PLAN_MISMATCH, True), (None, False)]


def test_trainer_that_ends_during_a_failover_at_the_upload_deadline_is_counted():
    training_seconds = {LONG_TRAINER: LONG_SECONDS}
    with open_mixed_world(training_seconds) as world:
        world.wait_for_version(1, 200)
        training_seconds[LONG_TRAINER] = 52.5
        assert world.run_for(60, lambda: world.phase == "keys")
        world.run_for(52)
        world.leader.lose_power()
        world.wait_for_version(2, 60)

    assert list_outcomes(world)[2:] == [(None, True)]


@pytest.mark.parametrize("seconds", [4, 15, 40, 48.2])
def test_lost_leader_costs_no_attempt_and_no_site_that_has_uploaded_early(seconds):
    with open_mixed_world({LONG_TRAINER: LONG_SECONDS}) as world:
        world.wait_for_version(1, 200)
        assert world.run_for(60, lambda: world.phase == "report")
        run_started_at = world.now

        def has_uploaded():
            checkpoints = world.checker.state.attempt.run.checkpoints
            return any(1 in parse_bitmap(item.members) for item in checkpoints)

        assert world.run_for(20, has_uploaded)
        world.sites[1].lose_power()
        world.run_for(run_started_at + seconds - world.now)
        world.leader.lose_power()
        world.wait_for_version(2, 60)

    assert list_outcomes(world)[2:] == [(None, True)]
    assert world.checker.survivor_sets[1] == set(range(5))


@pytest.mark.parametrize("seed", [0, 1, 2])
@pytest.mark.parametrize("is_early", [True, False], ids=["early", "measured"])
def test_new_leader_plans_only_after_it_has_the_rate_of_a_site_that_changes_nodes(seed, is_early):
    training_seconds = {LONG_TRAINER: LONG_SECONDS} if is_early else {}
    with open_mixed_world(training_seconds, seed) as world:
        world.wait_for_version(1, 200)
        phase = "report" if is_early else "bound_reveal"
        assert world.run_for(60, lambda: world.phase == phase)
        world.run_for(1.0 if is_early else 0.0)
        world.sites[SLOW_SITE].latency = 0.2
        world.leader.lose_power()
        world.wait_for_version(2, 60)

    record = world.checker.attempts[-1]
    assert (record.has_early_plan, record.survivor_count) == (is_early, 5)
    assert record.narrow_upload_bytes < record.upload_bytes
