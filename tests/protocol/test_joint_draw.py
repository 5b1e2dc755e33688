"""Several jobs' samples are uniform, overbook no link, and never make one job wait for another."""

import itertools
import statistics
from collections import Counter

import pytest

from secagg.protocol import differencing
from secagg.protocol.rounds import joint_draw
from secagg.protocol.rounds.state import RetryState
from secagg.protocol.wire import pack_indexes
from tests.protocol.job_schedules import (
    FAST_MBPS,
    JOB_NAMES,
    MEDIUM_MBPS,
    SLOW_MBPS,
    STEP_SECONDS,
    JobSchedules,
)

PERIOD_SECONDS = 600
LINKS = [SLOW_MBPS, MEDIUM_MBPS, FAST_MBPS, FAST_MBPS] * 30
SAMPLE_SIZE = len(LINKS) // 4


def start_jobs(links=LINKS, job_count=4, settings=({},), **options):
    schedules = JobSchedules(links, **options)
    for job, changes in zip(JOB_NAMES[:job_count], itertools.cycle(settings)):
        schedules.add_job(job, len(links) // 4, **changes)
    return schedules


def assert_no_overbooking(schedules):
    assert not schedules.list_overbookings(SLOW_MBPS, 1)
    assert not schedules.list_overbookings(MEDIUM_MBPS, 2)


def list_intervals(schedules, job, since=0.0):
    attempts = schedules.list_attempts(job, since)
    return [later.opened_at - item.opened_at for item, later in itertools.pairwise(attempts)]


def measure_retention(schedules, job):
    """Return the fraction of a sample's slow sites that the job's next sample has too."""
    sites = schedules.list_sites(SLOW_MBPS)
    samples = [item.sample & sites for item in schedules.list_attempts(job)]
    kept_count = sum(len(item & later) for item, later in itertools.pairwise(samples))
    return kept_count / sum(map(len, samples[:-1]))


@pytest.fixture(scope="module")
def full_schedules():
    """Four samples of a quarter leave the slow links no spare capacity."""
    schedules = start_jobs()
    schedules.unmeasured_sites = set(range(len(LINKS)))
    for _ in range(20):
        schedules.run_for(7.3 * PERIOD_SECONDS)
        schedules.replace_leader()
    return schedules


@pytest.mark.parametrize("job", JOB_NAMES)
def test_every_site_is_equally_likely_at_full_load(full_schedules, job):
    attempts = full_schedules.list_attempts(job)
    counts = Counter(index for item in attempts for index in item.sample)
    mean, variance = len(attempts) / 4, len(attempts) * 3 / 16

    chi_square = sum((counts[index] - mean) ** 2 / variance for index in range(len(LINKS)))

    assert 70 < chi_square < 180  # 119 degrees of freedom: about 1e-4 on each side.
    for link in (SLOW_MBPS, MEDIUM_MBPS, FAST_MBPS):
        assert full_schedules.measure_share(job, link) == pytest.approx(1, abs=0.08)
    assert not full_schedules.joint_draw.list_reduced_shares(job, full_schedules.now)


def test_no_link_is_overbooked_at_full_load(full_schedules):
    assert_no_overbooking(full_schedules)


@pytest.mark.parametrize("job", JOB_NAMES)
def test_consecutive_samples_are_independent_at_full_load(full_schedules, job):
    assert measure_retention(full_schedules, job) == pytest.approx(1 / 4, abs=0.05)


def test_jobs_with_one_period_open_30_seconds_apart(full_schedules):
    times = [item.opened_at for item in full_schedules.attempts[8:48]]

    intervals = [later - time for time, later in itertools.pairwise(times)]
    assert Counter(intervals) == {30: 30, 510: 9}


def test_independent_draws_overbook_slow_links():
    schedules = start_jobs(is_joint=False)
    schedules.run_for(20 * PERIOD_SECONDS)

    shares = [schedules.measure_share(job, SLOW_MBPS, capacity=1) for job in JOB_NAMES]
    assert statistics.mean(shares) == pytest.approx(0.68, abs=0.06)


def test_single_job_draws_the_same_samples_as_without_other_jobs():
    joint, independent = (start_jobs(job_count=1, is_joint=value) for value in (True, False))
    joint.add_job("second", SAMPLE_SIZE, paused=True)
    independent.add_job("second", SAMPLE_SIZE, paused=True)

    for schedules in (joint, independent):
        schedules.run_for(5 * PERIOD_SECONDS)

    assert len(joint.attempts) == 5 and joint.attempts == independent.attempts


def test_shares_beyond_the_capacity_are_reduced_equally_and_reported():
    schedules = start_jobs(offline_sites=range(2, 120, 4))
    schedules.run_for(80 * PERIOD_SECONDS)

    assert_no_overbooking(schedules)
    for job in JOB_NAMES:
        shares = schedules.joint_draw.list_reduced_shares(job, schedules.now)
        assert shares == pytest.approx(dict.fromkeys(schedules.list_sites(SLOW_MBPS), 0.75))
        assert schedules.measure_share(job, SLOW_MBPS) == pytest.approx(0.75, abs=0.08)
        assert schedules.measure_share(job, MEDIUM_MBPS) == pytest.approx(1.125, abs=0.08)


@pytest.mark.parametrize(
    "settings",
    [
        pytest.param([{"back_to_back": True}], id="back_to_back"),
        pytest.param([{}, {"back_to_back": True}], id="cadence_and_back_to_back"),
        pytest.param([{}, {"round_seconds": 900.0}], id="two_periods"),
    ],
)
@pytest.mark.parametrize(("job_count", "expected_share"), [(2, 1.0), (4, 0.8)])
def test_unaligned_jobs_form_no_cohorts(settings, job_count, expected_share):
    schedules = start_jobs(job_count=job_count, settings=settings)
    schedules.run_for(70 * PERIOD_SECONDS)

    assert_no_overbooking(schedules)
    slow_sites = schedules.list_sites(SLOW_MBPS)
    for job in JOB_NAMES[:job_count]:
        assert schedules.measure_share(job, SLOW_MBPS) == pytest.approx(expected_share, abs=0.12)
        assert measure_retention(schedules, job) < 0.65
        assert set().union(*(item.sample for item in schedules.list_attempts(job))) >= slow_sites


def test_link_that_proves_slow_after_the_draw_is_replaced():
    """Samples of half the sites give an unmeasured link a capacity of two."""
    schedules = JobSchedules([SLOW_MBPS, *[FAST_MBPS] * 5] * 20)
    schedules.unmeasured_sites = set(range(120))
    for job in JOB_NAMES[:3]:
        schedules.add_job(job, 60)
    schedules.run_for(2 * PERIOD_SECONDS)

    assert len(schedules.attempts) >= 6
    assert_no_overbooking(schedules)


@pytest.mark.parametrize("condition", ["paused", "archived", "deserted", "aborting", "hanging"])
def test_failing_job_neither_delays_the_others_nor_takes_their_sites(condition):
    schedules, failing_job = start_jobs(), JOB_NAMES[1]
    schedules.run_for(3 * PERIOD_SECONDS)
    if condition == "paused":
        schedules.change_settings(failing_job, paused=True)
    elif condition == "archived":
        schedules.change_state(failing_job, is_archived=True)
    elif condition == "deserted":
        schedules.leaders[failing_job].disconnect_link("link", schedules.now)
    else:
        schedules.aborting_jobs.add(failing_job)
        schedules.attempt_seconds[failing_job] = (
            (20, 300) if condition == "aborting" else (600, 600)
        )
    since = schedules.now
    schedules.run_for(60 * PERIOD_SECONDS)

    assert_no_overbooking(schedules)
    for job in set(JOB_NAMES) - {failing_job}:
        assert max(list_intervals(schedules, job, since)) == PERIOD_SECONDS
        assert schedules.measure_share(job, SLOW_MBPS, since) == pytest.approx(1, abs=0.12)


@pytest.mark.parametrize(("link", "expected_seconds"), [(SLOW_MBPS, 300), (FAST_MBPS, 10)])
def test_retry_waits_only_while_other_jobs_need_its_links(link, expected_seconds):
    schedules, job = start_jobs([link, FAST_MBPS] * 60), JOB_NAMES[0]
    schedules.run_for(3 * PERIOD_SECONDS - 100)
    schedules.attempt_seconds[job] = (100, 100)
    schedules.aborting_jobs.add(job)
    schedules.run_for(300)
    schedules.aborting_jobs.clear()
    schedules.attempt_seconds[job] = (400, 400)
    schedules.run_for(4 * PERIOD_SECONDS)

    aborted, retry = schedules.list_attempts(job)[3:5]
    assert retry.opened_at - aborted.ends_at == pytest.approx(expected_seconds, rel=0.4)
    assert_no_overbooking(schedules)


def test_deferred_uploads_repeat_their_sample_at_once_and_change_no_other_sample():
    schedules, job = start_jobs(), JOB_NAMES[0]
    schedules.run_for(3 * PERIOD_SECONDS - 100)
    schedules.attempt_seconds[job] = (570, 570)
    schedules.aborting_jobs.add(job)
    schedules.run_for(600)
    deferred = schedules.list_attempts(job)[-1]
    schedules.run_for(deferred.ends_at - schedules.now)
    sites = pack_indexes(sorted(deferred.sample))
    schedules.change_state(job, retry=RetryState(deferred_sample=sites, deferred_sites=sites))
    announced = {name: schedules.leaders[name].view.next_sample for name in JOB_NAMES[1:]}

    schedules.run_for(200)

    retry = schedules.list_attempts(job)[-1]
    assert retry.sample == deferred.sample and retry.opened_at == deferred.ends_at + STEP_SECONDS
    assert announced == {name: schedules.list_attempts(name)[-1].sample for name in announced}


@pytest.mark.parametrize("offset_seconds", [0, 170, 310, 480])
def test_new_and_resumed_jobs_join_the_period_without_delaying_the_others(offset_seconds):
    schedules = start_jobs(job_count=3)
    schedules.run_for(2 * PERIOD_SECONDS)
    schedules.change_settings(JOB_NAMES[2], paused=True)
    schedules.run_for(2 * PERIOD_SECONDS + offset_seconds)
    schedules.add_job(JOB_NAMES[3], SAMPLE_SIZE)
    schedules.run_for(PERIOD_SECONDS)
    schedules.change_settings(JOB_NAMES[2], paused=False)
    schedules.run_for(8 * PERIOD_SECONDS)

    assert_no_overbooking(schedules)
    for job in JOB_NAMES[:2]:
        assert set(list_intervals(schedules, job, 2 * PERIOD_SECONDS)) == {PERIOD_SECONDS}
    phases = [schedules.list_attempts(job)[-1].opened_at % PERIOD_SECONDS for job in JOB_NAMES]
    assert [phase - phases[0] for phase in phases] == [0, 30, 60, 90]


def test_absent_sites_fill_a_sample_before_busy_ones():
    schedules = start_jobs([SLOW_MBPS] * 120, offline_sites=range(4))
    schedules.run_for(5 * PERIOD_SECONDS)

    assert len(schedules.attempts) == 20
    assert_no_overbooking(schedules)


@pytest.mark.parametrize("is_bound_enforced", [True, False])
def test_samples_of_one_period_do_not_partition_a_large_federation(monkeypatch, is_bound_enforced):
    """The totals of two partitions would differ only by the dropouts' inputs."""
    if not is_bound_enforced:
        monkeypatch.setattr(joint_draw, "are_samples_random_enough", lambda *_: True)
    schedules, bounds = start_jobs([SLOW_MBPS] * 1200), []
    compute_probabilities = schedules.joint_draw.compute_probabilities

    def record_bound(job, candidates, window, roster, now):
        if probabilities := compute_probabilities(job, candidates, window, roster, now):
            values = joint_draw.fit_to_sample_size(probabilities.values(), 300)
            bounds.append(differencing.compute_log2_isolation_bound(values, roster))
        return probabilities

    schedules.joint_draw.compute_probabilities = record_bound
    schedules.run_for(3 * PERIOD_SECONDS)

    sampled_sites = set().union(*(item.sample for item in schedules.attempts[-4:]))
    assert (max(bounds) <= differencing.MAX_LOG2_ISOLATION_PROBABILITY) == is_bound_enforced
    assert (len(sampled_sites) < 1150) == is_bound_enforced


def test_samples_of_two_jobs_back_to_back_are_no_complements():
    """If half of the sites are busy, a sample of the other half has no entropy."""
    schedules = JobSchedules([SLOW_MBPS] * 1200)
    for job in JOB_NAMES[:2]:
        schedules.add_job(job, 600, seconds=(300, 560), back_to_back=True)
    schedules.run_for(4 * PERIOD_SECONDS)

    for attempt, other in itertools.combinations(schedules.attempts, 2):
        assert 100 < len(attempt.sample & other.sample) < 500


@pytest.mark.parametrize(
    ("probabilities", "expected"),
    [([0.1] * 4, [0.5] * 4), ([0.5, 0.5, 0, 0], [1, 1, 0, 0]), ([1, 0.9, 0.9], [1, 0.5, 0.5])],
)
def test_probabilities_add_up_to_the_sample_size(probabilities, expected):
    assert joint_draw.fit_to_sample_size(probabilities, 2) == pytest.approx(expected, abs=1e-4)
