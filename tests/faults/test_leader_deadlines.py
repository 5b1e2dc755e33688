"""When the leader closes a phase of an 8 s round, on a simulated clock.

A setup phase has 0.96 s, and the upload deadline is at 4.8 s.
"""

import random

import pytest
from msgspec.structs import replace

from secagg.protocol import transitions
from secagg.protocol.leader import Leader
from secagg.protocol.presence import Departure, Presence
from secagg.protocol.settings import Settings
from tests.protocol.membership_fixtures import get_membership
from tests.protocol.memory_run import MemoryCoordinator, create_checkpoint

STEP_SECONDS = 0.05
LATE_SITE = 4


class Round:
    """Site `LATE_SITE` is connected through the link "other", and never answers."""

    def __init__(self, round_seconds=8):
        self.coordinator = coordinator = MemoryCoordinator(get_membership(5, 3))
        settings, state = Settings(round_seconds=round_seconds), coordinator.state
        state = replace(state, settings=settings, attempt=replace(state.attempt, settings=settings))
        coordinator.commit(transitions.Proposal(state))
        self.now = -10.0  # Long before the attempt opens, so that it is not a takeover.
        self.leader = Leader(coordinator.view, random.Random(1), self.now)
        for index in range(5):
            self.leader.presence.connect_site("other" if index == LATE_SITE else "own", index, 0)
        self.advance_to(0.0)

    def advance_to(self, time):
        while self.now < time:
            self.now += STEP_SECONDS
            self.leader.plan(self.now)

    def start_keys(self, positions):
        self.leader.collection.started_at = self.now
        self.send_answers(positions)

    def send_answers(self, positions):
        for index, answer in self.coordinator.collect_answers(positions).items():
            self.leader.receive(index, answer)

    def start_upload(self, committed_positions):
        coordinator = self.coordinator
        coordinator.close_keys()
        coordinator.close_shares()
        uploads = coordinator.create_uploads(committed_positions)
        checkpoint = create_checkpoint(coordinator.run, coordinator.blobs, uploads)
        coordinator.commit(transitions.commit_checkpoint(coordinator.view, checkpoint))
        self.leader.adopt(coordinator.view, self.now)

    def find_closing_time(self):
        while self.leader.plan(self.now) is None:
            self.now += STEP_SECONDS
        return pytest.approx(self.now, abs=2 * STEP_SECONDS)


def test_unresponsive_site_holds_a_setup_phase_only_until_its_deadline():
    round_ = Round()
    round_.start_keys(range(4))

    assert round_.find_closing_time() == 0.96


def test_arriving_answers_extend_a_setup_phase():
    round_ = Round()
    round_.start_keys(range(3))
    round_.advance_to(0.8)
    round_.send_answers([3])

    assert round_.find_closing_time() == 0.8 + 0.96


@pytest.mark.parametrize(("link", "expected_time"), [("other", 4.8 - 2 * 0.96), ("own", 0.96)])
def test_silent_link_of_a_missing_site_extends_a_setup_phase(link, expected_time):
    round_ = Round()
    round_.start_keys(range(4))
    round_.leader.presence.suspect_link(link, 0.0)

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
    round_.leader.presence.suspect_link("other", silent_since)

    assert round_.find_closing_time() == expected_time


@pytest.mark.parametrize(
    ("departure", "age_seconds", "grace_seconds"),
    [
        (Departure.CLOSED, 0.1, 0.4),
        (Departure.CLOSED, 8, 2),
        (Departure.CLOSED, 500, 15),
        (Departure.BROKEN, 8, 6),
        (Departure.BROKEN, 500, 15),
    ],
)
def test_grace_of_an_ended_connection_follows_the_attempts_age(
    departure, age_seconds, grace_seconds
):
    presence = Presence(15.0, 0.0, is_takeover=False)
    presence.attempt_opened_at = 0.0
    presence.connect_site("link", 7, 0.0)
    presence.disconnect_site("link", 7, departure, age_seconds)

    assert presence.list_available_sites(age_seconds + grace_seconds - 0.01) == {7}
    assert presence.list_available_sites(age_seconds + grace_seconds + 0.01) == set()


def test_keys_phase_waits_for_a_killed_site_to_restart():
    round_ = Round(round_seconds=600)
    round_.start_keys(range(4))
    round_.leader.presence.disconnect_site("other", LATE_SITE, Departure.CLOSED, round_.now)

    assert round_.find_closing_time() == 3.0


@pytest.mark.parametrize(
    ("departure", "expected_time"), [(Departure.SILENT, 5.0), (Departure.STOPPED, 0.0)]
)
def test_upload_phase_waits_out_congestion_in_a_longer_round(departure, expected_time):
    round_ = Round(round_seconds=40)
    round_.start_upload(range(4))
    round_.leader.presence.disconnect_site("other", LATE_SITE, departure, round_.now)

    assert round_.find_closing_time() == expected_time


@pytest.mark.parametrize(("last_opened_at", "is_awaited"), [(5.0, True), (15.0, False)])
def test_site_that_left_before_a_takeover_may_return_for_the_next_attempt(
    last_opened_at, is_awaited
):
    presence = Presence(2.0, 10.0, is_takeover=True)
    presence.await_returning_sites(last_opened_at, 20.0)

    assert presence.is_awaited(7, 21.0) is is_awaited
