"""The leader's decisions about sites on slow links, in 600 s rounds on a simulated clock."""

import dataclasses
import random

import pytest
from msgspec.structs import replace

from secagg.protocol.messages import Report
from secagg.protocol.operations import AbortReason, Exclusion
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.rounds.pacing import estimate_min_phase_seconds
from secagg.protocol.rounds.presence import Departure
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.view import StateView
from secagg.protocol.wire import pack_indexes
from tests.faults.test_leader_deadlines import LATE_SITE, Round
from tests.protocol.membership_fixtures import get_membership
from tests.protocol.memory_cluster import MemoryCluster
from tests.protocol.memory_run import MemoryCoordinator
from tests.protocol.test_pacing import PACING

SLOW_RATE, FAST_RATE = 250_000, 10**8
SITE_COUNT, SLOW_SITE = 5, 4
TAKEOVER_END_SECONDS = 20
"""Until then, the leader of a `Round` takes every site to be failing over."""
COLD_PACING = dataclasses.replace(PACING, base_version=0)


class IdleCluster:
    """No attempt is open. The leader plans for the alliance's model, which no site holds."""

    def __init__(self, now, **changes):
        self.coordinator, self.now = MemoryCoordinator(get_membership(SITE_COUNT, 3)), now
        coordinator = self.coordinator
        aborted = transitions.abort_attempt(
            coordinator.state, coordinator.run, AbortReason.TOO_FEW_KEYS, "", 0.0
        )
        coordinator.commit(transitions.Proposal(replace(aborted.state, abort_count=0, **changes)))
        self.leader = Leader(self.get_view(), random.Random(1), now)
        for index in range(SITE_COUNT):
            self.leader.presence.connect_site("link", index, now)

    def get_view(self):
        self.coordinator.view.pacing = COLD_PACING
        return self.coordinator.view

    def find_opening_delay(self, probe_seconds=5, slow_rate=SLOW_RATE):
        """Announced sites report after `probe_seconds`. Then `SLOW_SITE` prefetches."""
        started_at = self.now
        while self.coordinator.state.attempt is None:
            seconds = self.now - started_at - probe_seconds
            for index in self.coordinator.view.next_sample if seconds >= 0 else ():
                rate = slow_rate if index == SLOW_SITE else FAST_RATE
                bytes_left = PACING.model_size - (index == SLOW_SITE) * int(seconds * rate)
                report = Report(
                    target_version=0,
                    download_bytes_left=max(0, bytes_left),
                    download_rate=rate,
                    upload_rate=rate,
                )
                self.leader.receive_message(index, report)
            if proposal := self.leader.plan_step(self.now):
                self.coordinator.commit(proposal)
                self.leader.adopt_view(self.get_view(), self.now)
            else:
                self.now += 1
        return self.now - started_at


@pytest.mark.parametrize(
    "changes",
    [
        pytest.param({"last_attempt": None, "slot_at": None}, id="first_version"),
        pytest.param({}, id="no_announced_sample"),
        pytest.param({"next_sample": pack_indexes(range(SITE_COUNT))}, id="long_pause"),
    ],
)
def test_cold_round_opens_when_the_slow_site_has_only_a_delta_left(changes):
    prefetch_seconds = (PACING.model_size - PACING.delta_size) / SLOW_RATE

    assert IdleCluster(6000.0, **changes).find_opening_delay() == 5 + prefetch_seconds


@pytest.mark.parametrize("slow_rate", [FAST_RATE, SLOW_RATE // 10], ids=["fast", "unusable"])
def test_cold_round_without_usable_slow_links_waits_only_for_the_probes(slow_rate):
    assert IdleCluster(6000.0).find_opening_delay(slow_rate=slow_rate) == 5


def test_site_that_never_reports_delays_a_cold_round_by_the_probe_timeout():
    assert IdleCluster(6000.0).find_opening_delay(probe_seconds=1000) == 30


def test_round_on_the_cadence_waits_for_no_prefetch():
    cluster = IdleCluster(600.0, next_sample=pack_indexes(range(SITE_COUNT)))

    assert cluster.find_opening_delay(probe_seconds=0) == 0


@pytest.mark.parametrize("is_live", [False, True])
def test_only_a_live_slow_site_makes_the_delta_coarse(is_live):
    coordinator = MemoryCoordinator(get_membership(SITE_COUNT, 3))
    positions = list(range(SITE_COUNT if is_live else SLOW_SITE))
    coordinator.advance_to_phase(Phase.REVEAL, positions)
    coordinator.view.pacing = COLD_PACING
    leader = Leader(coordinator.view, random.Random(1), -1000.0)
    leader.presence.connect_site("link", SLOW_SITE, -1000.0)
    leader.receive_message(SLOW_SITE, Report(download_rate=SLOW_RATE))
    leader.presence.disconnect_site("link", SLOW_SITE, Departure.STOPPED, -1000.0)
    for index, answer in coordinator.collect_answers(positions).items():
        leader.receive_message(index, answer)

    assert leader.plan_step(1.0).has_slow_downloads is is_live


@pytest.mark.parametrize("phase", [Phase.UPLOAD, Phase.CONFIRM, Phase.REVEAL, Phase.PUBLISH])
def test_successor_keeps_the_tolerance_of_a_slow_site_that_has_left(monkeypatch, phase):
    monkeypatch.setattr(StateView, "pacing", COLD_PACING)
    cluster = MemoryCluster(get_membership(SITE_COUNT, 3))
    cluster.leader.receive_message(SLOW_SITE, Report(download_rate=SLOW_RATE))
    cluster.vanishes_at = {SLOW_SITE: Phase.UPLOAD}
    cluster.on_phase = lambda item: cluster.replace_leader() if item is phase else None

    cluster.run_attempt()

    assert [job.has_slow_downloads for job in cluster.unmask_jobs] == [True, True]


def run_upload(size, get_rate, peak_rate):
    """Return the exclusions and the time of the close. `LATE_SITE` reports its current rate."""
    round_ = Round(round_seconds=600)
    round_.start_upload(range(LATE_SITE))
    round_.advance_to(TAKEOVER_END_SECONDS)
    leader, run = round_.leader, round_.coordinator.run.state.digest
    while (proposal := leader.plan_step(round_.now)) is None:
        round_.now += 1
        size = max(0, size - (rate := get_rate(round_.now)))
        report = Report(
            run=run, upload_bytes_left=size, upload_rate=rate, peak_upload_rate=peak_rate
        )
        leader.receive_message(LATE_SITE, report)
        if size == 0:
            round_.commit_uploads([LATE_SITE])
    return proposal.state.attempt.run.exclusions, round_.now


def test_site_is_awaited_while_its_link_is_at_the_bottom_of_its_range():
    def get_rate(now):
        return int(SLOW_RATE * (0.6 if now < 200 else 1.0))

    assert run_upload(460 * SLOW_RATE, get_rate, SLOW_RATE)[0] == {}


@pytest.mark.parametrize("peak_rate", [SLOW_RATE, FAST_RATE], ids=["steady", "collapsed"])
def test_site_that_cannot_finish_does_not_hold_the_round(peak_rate):
    seconds = 600 if peak_rate == SLOW_RATE else 1200
    exclusions, ended_at = run_upload(seconds * SLOW_RATE, lambda now: SLOW_RATE, peak_rate)

    assert exclusions == {LATE_SITE: Exclusion.LINK_TOO_SLOW}
    assert ended_at < TAKEOVER_END_SECONDS + 15


@pytest.mark.parametrize(("peak_rate", "is_stopped"), [(1000, True), (SLOW_RATE, False)])
def test_site_is_told_to_stop_only_if_its_link_was_never_fast_enough(peak_rate, is_stopped):
    round_ = Round(round_seconds=600)
    round_.start_upload(range(3))  # The phase stays open for site 3.
    run = round_.coordinator.run.state.digest
    report = Report(run=run, upload_bytes_left=10**7, upload_rate=1000, peak_upload_rate=peak_rate)
    round_.leader.receive_message(LATE_SITE, report)
    round_.advance_to(60)

    assert round_.leader.collection.cut_off == ({LATE_SITE} if is_stopped else set())


def test_expected_end_is_that_of_the_last_site_that_can_finish():
    round_ = Round(round_seconds=600)
    round_.start_upload(range(2))
    run = round_.coordinator.run.state.digest
    for position, seconds in ((2, 100), (3, 300), (4, 900)):
        report = Report(run=run, upload_bytes_left=seconds * SLOW_RATE, upload_rate=SLOW_RATE)
        round_.leader.receive_message(position, report)
    round_.advance_to(TAKEOVER_END_SECONDS + 3)

    assert round_.leader.collection.expected_upload_end == pytest.approx(round_.now + 300, abs=3)


def run_barrier(download_seconds, upload_rate, reporter_count=LATE_SITE):
    """Return the exclusions and the time of the close. The report deadline is at 285 s."""
    round_ = Round(round_seconds=600)
    round_.start_reports(range(reporter_count))
    for index in range(reporter_count, LATE_SITE):
        round_.leader.presence.disconnect_site("own", index, Departure.STOPPED, round_.now)
    round_.coordinator.view.pacing = COLD_PACING
    leader, run = round_.leader, round_.coordinator.run.state.digest
    while (proposal := leader.plan_step(round_.now)) is None:
        round_.now += 1
        report = Report(
            run=run,
            target_version=0,
            download_bytes_left=max(0, int((download_seconds - round_.now) * SLOW_RATE)),
            download_rate=SLOW_RATE,
            upload_rate=upload_rate,
        )
        leader.receive_message(LATE_SITE, report)
        if round_.now >= download_seconds + 60:
            round_.send_answers([LATE_SITE])
    return proposal.state.attempt.run.exclusions, round_.now


def test_barrier_waits_for_a_slow_site_to_download_and_train():
    assert run_barrier(120, SLOW_RATE) == ({}, pytest.approx(180, abs=1))


@pytest.mark.parametrize(("download_seconds", "upload_rate"), [(250, SLOW_RATE), (330, FAST_RATE)])
def test_site_is_awaited_beyond_the_report_deadline_while_its_upload_fits(
    download_seconds, upload_rate
):
    expected_end = pytest.approx(download_seconds + 60, abs=1)

    assert run_barrier(download_seconds, upload_rate) == ({}, expected_end)


def test_trainer_has_timed_out_once_its_own_upload_no_longer_fits():
    upload_seconds = COLD_PACING.narrow_upload_size / SLOW_RATE
    expected = {LATE_SITE: Exclusion.TRAINING_TIMED_OUT}

    assert run_barrier(330, SLOW_RATE) == (expected, pytest.approx(570 - upload_seconds, abs=1))


@pytest.mark.parametrize(
    ("download_seconds", "upload_rate"),
    [pytest.param(600, FAST_RATE, id="download"), pytest.param(120, SLOW_RATE // 3, id="upload")],
)
def test_site_that_cannot_finish_does_not_hold_the_barrier(download_seconds, upload_rate):
    exclusions, ended_at = run_barrier(download_seconds, upload_rate)

    assert exclusions == {LATE_SITE: Exclusion.LINK_TOO_SLOW}
    assert ended_at < TAKEOVER_END_SECONDS + 15


def test_guessed_upload_size_does_not_exclude_a_site_that_the_version_needs():
    exclusions, _ = run_barrier(120, SLOW_RATE // 3, reporter_count=2)

    assert LATE_SITE not in exclusions


@pytest.mark.parametrize(
    ("durations", "expected_seconds"),
    [
        pytest.param([210] * 60 + [112] * 180 + [28] * 360, 210, id="main_job"),
        pytest.param([330] * 20 + [210] * 40 + [28] * 540, 210, id="one_slow_node"),
        pytest.param([210] + [28] * 599, 105, id="one_slow_site"),
        pytest.param([], 0, id="no_awaited_site"),
    ],
)
def test_pacing_relies_on_no_few_slow_sites(durations, expected_seconds):
    assert estimate_min_phase_seconds(durations) == expected_seconds
