"""When the leader closes a phase of an 8 s round, on a simulated clock.

A setup phase ends 0.96 s after its last answer, but lasts 1.6 s. The upload deadline is at 4.8 s.
"""

import random

import pytest
from msgspec.structs import replace

from secagg.protocol.messages import Report
from secagg.protocol.operations import AbortReason, Exclusion
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.rounds.presence import Departure
from secagg.protocol.rounds.state import Phase
from secagg.protocol.settings import Settings
from tests.protocol.membership_fixtures import get_membership
from tests.protocol.memory_run import MemoryCoordinator, create_checkpoint

STEP_SECONDS = 0.05
LATE_SITE = 4
UPLOAD_RATE = 250_000


class Round:
    """Site `LATE_SITE` is connected through the link "other", and never answers."""

    def __init__(self, round_seconds=8):
        settings = Settings(round_seconds=round_seconds)
        self.coordinator = coordinator = MemoryCoordinator(get_membership(5, 3), settings)
        self.now = -10.0  # Long before the attempt opens, so that it is not a takeover.
        self.leader = Leader(coordinator.view, random.Random(1), self.now)
        for index in range(5):
            self.leader.presence.connect_site("other" if index == LATE_SITE else "own", index, 0)
        self.advance_to(0.0)

    def advance_to(self, time):
        while self.now < time:
            self.now += STEP_SECONDS
            self.leader.plan_step(self.now)

    def start_keys(self, positions):
        self.leader.collection.started_at = self.now
        self.send_answers(positions)

    def send_answers(self, positions):
        for index, answer in self.coordinator.collect_answers(positions).items():
            self.leader.receive_message(index, answer)

    def start_reports(self, positions):
        self.coordinator.advance_to_phase(Phase.REPORT)
        self.leader.adopt_view(self.coordinator.view, self.now)
        self.send_answers(positions)

    def change_run(self, **fields):
        state = self.coordinator.state
        attempt = replace(state.attempt, run=replace(state.attempt.run, **fields))
        self.coordinator.commit(transitions.Proposal(replace(state, attempt=attempt)))
        self.leader.adopt_view(self.coordinator.view, self.now)

    def start_upload(self, committed_positions):
        self.coordinator.advance_to_phase(Phase.UPLOAD)
        self.commit_uploads(committed_positions)

    def commit_uploads(self, positions):
        coordinator, source = self.coordinator, f"node-{positions[0]}"
        uploads = coordinator.create_uploads(positions)
        checkpoint = create_checkpoint(coordinator.run, coordinator.blobs, uploads, source)
        coordinator.commit(transitions.commit_checkpoint(coordinator.view, checkpoint))
        self.leader.adopt_view(coordinator.view, self.now)

    def run_uploads(self, finish_times, *, failover_at=None):
        """Each site in `finish_times` reports a constant rate until it finishes or is cut off.

        The link "other" is suspected from `failover_at`. Returns the state after the phase.
        """
        leader, digest = self.leader, self.coordinator.run.state.digest
        while (proposal := leader.plan_step(self.now)) is None:
            self.now += STEP_SECONDS
            if failover_at is not None and self.now >= failover_at:
                leader.presence.suspend_link("other", failover_at)
            uploading = leader.collection.pending - leader.collection.cut_off
            for position in uploading.intersection(finish_times):
                bytes_left = max(0, int((finish_times[position] - self.now) * UPLOAD_RATE))
                report = Report(run=digest, upload_bytes_left=bytes_left, upload_rate=UPLOAD_RATE)
                leader.receive_message(position, report)
                if bytes_left == 0:
                    self.commit_uploads([position])
        return proposal.state

    def find_closing_time(self):
        while self.leader.plan_step(self.now) is None:
            self.now += STEP_SECONDS
        return pytest.approx(self.now, abs=2 * STEP_SECONDS)


def test_unresponsive_site_holds_a_setup_phase_only_until_its_deadline():
    round_ = Round()
    round_.start_keys(range(4))

    assert round_.find_closing_time() == 1.6


@pytest.mark.parametrize("expected", [Exclusion.MISSED_DEADLINE, Exclusion.DISCONNECTED])
def test_only_a_connected_site_misses_the_deadline(expected):
    round_ = Round()
    round_.start_keys(range(4))
    if expected is Exclusion.DISCONNECTED:
        round_.leader.presence.disconnect_site("other", LATE_SITE, Departure.CLOSED, 0.0)

    assert round_.find_closing_time() == 1.6
    assert round_.leader.collection.list_exclusions(round_.now) == {LATE_SITE: expected}


def test_arriving_answers_extend_a_setup_phase():
    round_ = Round()
    round_.start_keys(range(3))
    round_.advance_to(0.8)
    round_.send_answers([3])

    assert round_.find_closing_time() == 0.8 + 0.96


@pytest.mark.parametrize(("link", "expected_time"), [("other", 4.0), ("own", 1.6)])
def test_silent_link_of_a_missing_site_extends_a_setup_phase(link, expected_time):
    round_ = Round()
    round_.start_keys(range(4))
    round_.leader.presence.suspend_link(link, 0.0)

    assert round_.find_closing_time() == expected_time


@pytest.mark.parametrize(
    ("is_connected", "expected_time"), [(True, 6.4 - 2 * 0.96), (False, 4.8 - 2 * 0.96)]
)
def test_only_a_connected_site_that_fails_over_gets_the_extension_in_a_setup_phase(
    is_connected, expected_time
):
    round_ = Round()
    round_.start_keys(range(4))
    round_.advance_to(1.0)
    round_.leader.presence.suspend_link("other", round_.now)
    if not is_connected:
        round_.leader.disconnect_link("other", round_.now)

    assert round_.find_closing_time() == expected_time


def test_report_phase_that_starts_after_the_upload_deadline_awaits_the_reports():
    round_ = Round()
    round_.advance_to(5.0)
    round_.coordinator.advance_to_phase(Phase.REPORT)
    round_.change_run(phase_start_times={Phase.REPORT: round_.now})

    assert round_.leader.plan_step(round_.now) is None
    round_.advance_to(5.5)
    round_.send_answers(range(5))
    run = round_.leader.plan_step(round_.now).state.attempt.run
    assert (run.phase, run.exclusions) == (Phase.SIZE_CONFIRM, {})


@pytest.mark.parametrize(
    ("departure", "silent_seconds", "expected_time"),
    [(Departure.LOST, 2.0, 4.8), (Departure.RESET, 0.1, 6.4)],
)
def test_site_that_has_timed_out_leaves_the_reserve_for_a_failover(
    departure, silent_seconds, expected_time
):
    round_ = Round()
    round_.coordinator.advance_to_phase(Phase.UPLOAD)
    round_.change_run(has_extended_uploads=True)
    round_.commit_uploads(range(4))
    round_.advance_to(4.6)

    round_.leader.presence.disconnect_site(
        "other", LATE_SITE, departure, round_.now, silent_seconds
    )

    assert round_.find_closing_time() == expected_time


@pytest.mark.parametrize(("committed_count", "expected_time"), [(4, 6.4), (2, (6.4 + 8) / 2)])
def test_upload_that_awaits_only_its_checkpoint_outlasts_the_deadline(
    committed_count, expected_time
):
    """An election in etcd delays the checkpoints of all nodes, though their sites do not move."""
    round_ = Round()
    round_.start_upload(range(committed_count))
    round_.leader.set_staged("other", LATE_SITE, round_.coordinator.run.state.digest)

    assert round_.find_closing_time() == expected_time


@pytest.mark.parametrize(
    ("publication_seconds", "expected_time"), [(0.2, (6.4 + 8) / 2), (0.8, 7.0), (2.0, 6.4)]
)
def test_failover_averts_an_abort_while_the_publication_still_fits(
    publication_seconds, expected_time
):
    round_ = Round()
    state = replace(round_.coordinator.state, publication_seconds=(publication_seconds,))
    round_.coordinator.commit(transitions.Proposal(state))
    round_.start_upload(range(2))
    round_.advance_to(5.5)
    round_.leader.presence.suspend_link("other", round_.now)

    assert round_.find_closing_time() == expected_time


@pytest.mark.parametrize(
    ("committed_count", "silent_since", "expected_time"),
    [(4, -10.0, 4.8), (4, 0.2, 6.4), (4, 4.5, 6.4), (2, -10.0, 6.4)],
)
def test_upload_outlasts_its_deadline_for_a_failover_or_to_avert_an_abort(
    committed_count, silent_since, expected_time
):
    round_ = Round()
    round_.start_upload(range(committed_count))
    round_.leader.presence.suspend_link("other", silent_since)

    assert round_.find_closing_time() == expected_time


class TestMeasuredUploads:
    """A 60 s round: the upload deadline is at 54 s, and its extension ends at 57 s."""

    @pytest.mark.parametrize("failover_at", [5.0, 30.0])
    def test_site_that_failed_over_may_finish_in_the_extension(self, failover_at):
        round_ = Round(round_seconds=60)
        round_.start_upload(range(4))
        round_.advance_to(failover_at)

        state = round_.run_uploads({LATE_SITE: 56.8}, failover_at=failover_at)

        assert state.attempt.run.exclusions == {}
        assert round_.now == pytest.approx(56.8, abs=2 * STEP_SECONDS)

    def test_site_that_failed_over_is_not_told_to_stop_while_another_is_awaited(self):
        round_ = Round(round_seconds=60)
        round_.start_upload(range(3))

        state = round_.run_uploads({3: 53.9, LATE_SITE: 56.8}, failover_at=5.0)

        assert round_.leader.collection.cut_off == set()
        assert state.attempt.run.exclusions == {}

    def test_uploads_that_avert_an_abort_may_finish_in_the_extension(self):
        round_ = Round(round_seconds=60)
        round_.start_upload(range(2))

        state = round_.run_uploads({2: 55.0, 3: 56.0, LATE_SITE: 56.8})

        assert state.attempt is not None, state.last_attempt.abort_message
        assert state.attempt.run.exclusions == {}

    @pytest.mark.parametrize(
        ("slow_site", "finish_time", "failover_at"),
        [
            pytest.param(LATE_SITE, 56.8, None, id="no_failover"),
            pytest.param(3, 56.8, 0.0, id="failover_of_another_link"),
            pytest.param(LATE_SITE, 60.0, 0.0, id="beyond_the_extension"),
        ],
    )
    def test_phase_closes_early_without_a_site_that_cannot_meet_its_deadline(
        self, slow_site, finish_time, failover_at
    ):
        round_ = Round(round_seconds=60)
        round_.start_upload(range(2))
        finish_times = dict.fromkeys(range(2, 5), 10.0) | {slow_site: finish_time}

        state = round_.run_uploads(finish_times, failover_at=failover_at)

        assert state.attempt.run.exclusions == {slow_site: Exclusion.LINK_TOO_SLOW}
        assert round_.now < 11.6  # One heartbeat interval and half of the liveness timeout later.

    def test_attempt_aborts_if_the_extension_cannot_reach_min_survivors(self):
        round_ = Round(round_seconds=60)
        round_.start_upload(range(2))

        state = round_.run_uploads(dict.fromkeys(range(2, 5), 57.1), failover_at=5.0)

        assert state.last_attempt.abort_reason is AbortReason.TOO_FEW_SURVIVORS
        assert round_.now <= 57 + STEP_SECONDS


def test_keys_phase_waits_for_a_killed_site_to_restart():
    round_ = Round(round_seconds=600)
    round_.start_keys(range(4))
    round_.leader.presence.disconnect_site("other", LATE_SITE, Departure.CLOSED, round_.now)

    assert round_.find_closing_time() == 3.0


@pytest.mark.parametrize(
    ("departure", "expected_time"), [(Departure.LOST, 5.0), (Departure.STOPPED, 0.0)]
)
def test_upload_phase_waits_out_congestion_in_a_longer_round(departure, expected_time):
    round_ = Round(round_seconds=40)
    round_.start_upload(range(4))
    round_.leader.presence.disconnect_site("other", LATE_SITE, departure, round_.now, 2.0)

    assert round_.find_closing_time() == expected_time
