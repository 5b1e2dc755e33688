"""The lease of a disconnected site, in a 600 s round: `liveness_timeout_seconds` is 15."""

from types import SimpleNamespace

import pytest

from secagg.protocol.rounds.presence import Departure, Presence
from secagg.protocol.rounds.state import Phase
from secagg.protocol.settings import Settings

SITE = 7


def create_state(phase=None, *, attempt_count=0, last_opened_at=None):
    return SimpleNamespace(
        current_settings=Settings(),
        attempt=phase and SimpleNamespace(opened_at=0.0, run=SimpleNamespace(phase=phase)),
        attempt_count=attempt_count,
        last_attempt=last_opened_at and SimpleNamespace(opened_at=last_opened_at),
    )


def create_presence(phase):
    presence = Presence(create_state(phase), 0.0)
    presence.connect_site("link", SITE, 0.0)
    return presence


def assert_lease_expires_at(presence, expected_time):
    assert presence.list_available_sites(expected_time - 0.01) == {SITE}
    assert presence.is_awaited(SITE, expected_time - 0.01)
    assert presence.list_available_sites(expected_time + 0.01) == set()
    assert not presence.is_awaited(SITE, expected_time + 0.01)


@pytest.mark.parametrize(
    ("phase", "departure", "age_seconds", "silent_seconds", "expected_seconds"),
    [
        (Phase.UPLOAD, Departure.STOPPED, 8, 0, 0),
        (Phase.UPLOAD, Departure.CLOSED, 0.1, 0, 0.4),
        (Phase.UPLOAD, Departure.CLOSED, 8, 0, 2),
        (Phase.UPLOAD, Departure.CLOSED, 500, 0, 15),
        (Phase.KEYS, Departure.CLOSED, 0.1, 0, 3),
        (Phase.KEYS, Departure.MOVED, 0.1, 0, 17),
        (Phase.UPLOAD, Departure.LOST, 8, 0, 6),
        (Phase.UPLOAD, Departure.RESET, 8, 0, 6),
        (Phase.UPLOAD, Departure.LOST, 500, 3, 15),
        (Phase.UPLOAD, Departure.LOST, 500, 15, 7.5),
        (None, Departure.CLOSED, 8, 0, 15),
    ],
)
def test_lease_follows_the_age_of_the_attempt_and_of_the_last_message(
    phase, departure, age_seconds, silent_seconds, expected_seconds
):
    presence = create_presence(phase)
    presence.disconnect_site("link", SITE, departure, age_seconds, silent_seconds)

    assert_lease_expires_at(presence, age_seconds + expected_seconds)


def test_site_of_a_closed_link_gets_the_time_of_a_failover():
    presence = create_presence(Phase.UPLOAD)
    presence.disconnect_link("link", 1.0)

    assert_lease_expires_at(presence, 18.0)
    assert presence.was_failing_over(SITE, 0.0)
    assert not presence.was_failing_over(SITE + 1, 0.0)


@pytest.mark.parametrize(
    ("departure", "expected_time"),
    [
        (Departure.LOST, 18.0),
        (Departure.RESET, 10.5),
        (Departure.CLOSED, 2.5),
        (Departure.STOPPED, 2.0),
    ],
)
def test_suspended_link_lengthens_no_wait_for_a_killed_site(departure, expected_time):
    presence = create_presence(Phase.UPLOAD)
    presence.suspend_link("link", 1.0)
    presence.disconnect_site("link", SITE, departure, 2.0)

    assert_lease_expires_at(presence, expected_time)


@pytest.mark.parametrize(("suspended_at", "expected_time"), [(5.0, 22.0), (8.0, 7.0)])
def test_suspension_extends_only_a_running_lease(suspended_at, expected_time):
    presence = create_presence(Phase.UPLOAD)
    presence.disconnect_site("link", SITE, Departure.LOST, 1.0)
    presence.suspend_all_links(suspended_at)

    assert_lease_expires_at(presence, expected_time)


@pytest.mark.parametrize(("last_opened_at", "is_awaited"), [(5.0, True), (15.0, False)])
def test_site_that_left_before_a_takeover_may_return_for_the_next_attempt(
    last_opened_at, is_awaited
):
    presence = Presence(create_state(attempt_count=1), 10.0)
    presence.adopt_state(create_state(Phase.KEYS, last_opened_at=last_opened_at), 100.0)

    assert presence.is_awaited(SITE, 101.0) is is_awaited


def fail_link_with_sites(site_count):
    presence = create_presence(Phase.UPLOAD)
    for index in range(100, 100 + site_count):
        presence.connect_site("link", index, 0.0)
    presence.disconnect_link("link", 0.0)
    return presence


@pytest.mark.parametrize("is_takeover", [False, True])
def test_failover_lasts_while_its_sites_keep_arriving(is_takeover):
    """Saturated nodes accept one site every 5 s."""
    presence = fail_link_with_sites(20)
    if is_takeover:
        presence = Presence(create_state(Phase.UPLOAD, attempt_count=1), 0.0)

    for step in range(20):
        assert presence.is_awaited(SITE, 5.0 * step)
        presence.connect_site("other", 100 + step, 5.0 * step)

    assert presence.is_awaited(SITE, 103.4)
    assert not presence.is_awaited(SITE, 103.6)


@pytest.mark.parametrize("is_takeover", [False, True])
@pytest.mark.parametrize(
    ("departure", "expected_time"),
    [
        (Departure.RESET, 8.0),
        (Departure.ABANDONED, 10.5),
        (Departure.MOVED, 10.5),
        (Departure.LOST, 17.0),
    ],
)
def test_site_that_has_left_the_failed_node_gets_no_second_failover(
    is_takeover, departure, expected_time
):
    presence = fail_link_with_sites(0)
    if is_takeover:
        presence = Presence(create_state(Phase.UPLOAD, attempt_count=1), 0.0)
    presence.connect_site("other", SITE, 1.0)

    presence.disconnect_site("other", SITE, departure, 2.0)

    assert_lease_expires_at(presence, expected_time)


@pytest.mark.parametrize(("is_stall", "expected_time"), [(False, 16.5), (True, 25.0)])
def test_second_failure_extends_the_lease_of_a_moving_site(is_stall, expected_time):
    presence = create_presence(Phase.UPLOAD)
    presence.connect_site("other", SITE + 1, 0.0)
    presence.suspend_link("link", 1.0)
    presence.disconnect_site("link", SITE, Departure.MOVED, 2.0)

    if is_stall:
        presence.suspend_all_links(8.0)
    for now in () if is_stall else (8.0, 12.0):  # Only the first loss of a link counts.
        presence.disconnect_link("other", now)
        presence.connect_site("other", SITE + 1, now)

    assert presence.is_awaited(SITE, expected_time - 0.01)
    assert not presence.is_awaited(SITE, expected_time + 0.01)


@pytest.mark.parametrize(("has_unlinked_node", "expected_time"), [(False, 9.0), (True, 17.0)])
def test_handover_awaits_only_sites_that_are_reconnecting(has_unlinked_node, expected_time):
    presence = Presence(create_state(Phase.UPLOAD, attempt_count=1), 0.0)
    if has_unlinked_node:
        presence.expect_unreported_sites(0.0)
    presence.connect_site("link", SITE + 1, 0.1)
    presence.disconnect_site("link", SITE + 1, Departure.MOVED, 0.5)
    presence.complete_handover(0.5)

    for index in (SITE, SITE + 1):
        assert presence.is_awaited(index, expected_time - 0.01)
        assert not presence.is_awaited(index, expected_time + 0.01)


def test_site_that_keeps_moving_extends_a_failover_once():
    presence = fail_link_with_sites(1)

    for now in range(15, 60, 5):
        presence.connect_site("other", 100, now)
        presence.disconnect_site("other", 100, Departure.MOVED, now)

    assert not presence.is_awaited(SITE, 23.6)


@pytest.mark.parametrize(
    ("departed_at", "takeover_at", "expected_time"),
    [(100.0, 120.0, 115.0), (100.0, 101.0, 115.0), (100.0, 114.0, 122.5)],
    ids=["expired", "running", "about_to_expire"],
)
def test_new_leader_continues_the_leases_of_the_previous_one(
    departed_at, takeover_at, expected_time
):
    previous = create_presence(Phase.UPLOAD)
    previous.connect_site("link", SITE + 1, 0.0)
    previous.disconnect_site("link", SITE, Departure.LOST, departed_at)
    presence = Presence(create_state(Phase.UPLOAD, attempt_count=1), takeover_at)

    presence.adopt_leases(previous.get_lease_ends([SITE, SITE + 1], takeover_at), takeover_at)

    assert_lease_expires_at(presence, expected_time)
    assert presence.is_awaited(SITE + 1, takeover_at + 16.9)


@pytest.mark.parametrize(
    ("takeover_at", "expected_time"), [(110.0, 127.0), (120.0, 117.0)], ids=["running", "expired"]
)
def test_second_takeover_gives_an_unseen_site_a_whole_failover(takeover_at, expected_time):
    state = create_state(Phase.UPLOAD, attempt_count=1)
    previous, presence = Presence(state, 100.0), Presence(state, takeover_at)

    presence.adopt_leases(previous.get_lease_ends([SITE], takeover_at), takeover_at)

    assert presence.is_awaited(SITE, expected_time - 0.01)
    assert not presence.is_awaited(SITE, expected_time + 0.01)


def reconnect_repeatedly(presence, departure):
    for now in range(30):
        presence.connect_site("link", SITE, now)
        presence.disconnect_site("link", SITE, departure, now)


def test_site_that_is_ahead_of_every_node_gets_one_failover():
    presence = create_presence(Phase.KEYS)

    reconnect_repeatedly(presence, Departure.AHEAD)

    assert_lease_expires_at(presence, 17.0)


@pytest.mark.parametrize("phase", [Phase.KEYS, Phase.SHARES])
def test_site_that_keeps_moving_extends_a_setup_phase_once(phase):
    presence = create_presence(phase)

    reconnect_repeatedly(presence, Departure.MOVED)

    assert presence.was_failing_over(SITE, 16.9)
    assert not presence.was_failing_over(SITE, 17.1)


@pytest.mark.parametrize(
    ("departure", "is_new_link_suspended", "reported_at", "expected_time"),
    [
        (Departure.CLOSED, False, 5.0, 8.0),
        (Departure.LOST, False, 5.0, 11.0),
        (Departure.LOST, True, 5.0, 19.0),
        (Departure.MOVED, False, 5.0, 13.5),
        (Departure.LOST, False, 20.0, 28.5),
    ],
)
def test_late_report_of_a_completed_move_starts_no_failover(
    departure, is_new_link_suspended, reported_at, expected_time
):
    presence = create_presence(Phase.UPLOAD)
    presence.connect_site("new link", SITE, 1.0)
    if is_new_link_suspended:
        presence.suspend_link("new link", 2.0)
    presence.disconnect_site("new link", SITE, departure, 2.0)
    presence.suspend_link("link", reported_at)
    presence.disconnect_site("link", SITE, Departure.MOVED, reported_at)

    assert_lease_expires_at(presence, expected_time)


@pytest.mark.parametrize(
    ("departure", "expected_time"),
    [(Departure.CLOSED, 8.0), (Departure.RESET, 8.0), (Departure.ABANDONED, 20.0)],
)
def test_late_loss_of_a_replaced_session_starts_no_failover(departure, expected_time):
    presence = create_presence(Phase.UPLOAD)
    presence.connect_site("new link", SITE, 1.0)
    presence.disconnect_site("new link", SITE, departure, 2.0)
    presence.disconnect_link("link", 3.0)

    assert_lease_expires_at(presence, expected_time)


@pytest.mark.parametrize(("age_seconds", "expected_seconds"), [(21.0, 1.0), (300.0, 15.0)])
def test_takeover_does_not_count_toward_the_age_of_the_attempt(age_seconds, expected_seconds):
    presence = Presence(create_state(Phase.UPLOAD, attempt_count=1), 10.0)
    presence.connect_site("link", SITE, 11.0)
    presence.disconnect_site("link", SITE, Departure.CLOSED, age_seconds)

    assert presence.is_awaited(SITE, age_seconds + expected_seconds - 0.01)
    assert not presence.is_awaited(SITE, age_seconds + expected_seconds + 0.01)


@pytest.mark.parametrize("is_new_link_suspended", [False, True])
def test_repeated_old_session_does_not_hide_a_killed_site(is_new_link_suspended):
    presence = create_presence(Phase.UPLOAD)
    presence.disconnect_link("link", 0.5)
    presence.connect_site("new link", SITE, 1.0)
    presence.connect_site("slow link", SITE, 1.5)
    if is_new_link_suspended:
        presence.suspend_link("new link", 2.0)
    presence.disconnect_site("new link", SITE, Departure.CLOSED, 2.0)
    presence.disconnect_site("slow link", SITE, Departure.MOVED, 3.0)

    assert_lease_expires_at(presence, 8.0)


@pytest.mark.parametrize("departure", [Departure.CLOSED, Departure.RESET])
@pytest.mark.parametrize(("is_degraded", "expected_time"), [(True, 7.0), (False, 20.0)])
def test_degraded_node_that_repeats_a_session_after_its_end_starts_no_failover(
    departure, is_degraded, expected_time
):
    presence = create_presence(Phase.UPLOAD)
    presence.disconnect_site("link", SITE, departure, 1.0)
    presence.connect_site("slow link", SITE, 2.0, is_degraded=is_degraded)
    presence.disconnect_link("slow link", 3.0)

    assert_lease_expires_at(presence, expected_time)


@pytest.mark.parametrize(
    ("suspension_times", "expected_seconds"), [(range(2, 19), 1.0), ((2, 18), 5.0)]
)
def test_time_of_a_slow_node_does_not_lengthen_the_wait_for_a_killed_site(
    suspension_times, expected_seconds
):
    presence = create_presence(Phase.UPLOAD)
    presence.connect_site("slow", SITE + 1, 0.0)
    for time in suspension_times:
        presence.suspend_link("slow", time)
    presence.disconnect_site("slow", SITE + 1, Departure.STOPPED, 19.0)

    presence.disconnect_site("link", SITE, Departure.CLOSED, 20.0)

    assert_lease_expires_at(presence, 20.0 + expected_seconds)
