"""Only the authority's signature starts an incarnation, and no two recoveries share one."""

import asyncio
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.administration.recovery.state import create_recovered_state
from secagg.coordinator.history_changes import HistoryChangedError, HistoryChangeDetector
from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.incarnation import (
    INCARNATION_SIZE,
    MAX_ATTEMPT,
    Incarnation,
    sign_incarnation,
)
from secagg.protocol.rounds.incarnations import (
    ReportedIncarnations,
    advance_attempt_count,
    install_incarnation,
)
from secagg.protocol.rounds.state import ClusterState, get_attempt_key
from secagg.protocol.settings import Settings
from secagg.protocol.wire import create_blob_ref
from secagg.site.rounds.guard import open_guard, read_guard_state
from tests.protocol.membership_fixtures import derive_signing_key, get_membership

SIGNING_KEY = derive_signing_key("incarnations")
AUTHORITY_KEY = SIGNING_KEY.public_key().public_bytes_raw()
STATE = ClusterState(
    head=b"",
    signed_policy=get_membership(4, 3).signed_policy,
    roster=create_blob_ref(0, b""),
    settings=Settings(),
)


def sign_number(number, nonce=b"own", key=SIGNING_KEY):
    return sign_incarnation(key, Incarnation(number, nonce))


def create_view(number):
    state = replace(STATE, recovery_nonce=b"own", signed_incarnation=sign_number(number))
    policy = SimpleNamespace(serial=number * INCARNATION_SIZE + 3)
    return SimpleNamespace(state=state, policy=policy, authority_key=AUTHORITY_KEY)


@pytest.mark.parametrize(
    ("signed_incarnation", "serial_number", "expected_error", "expected_message"),
    [
        (sign_number(3, key=derive_signing_key("other")), 3, ProtocolError, "signature"),
        (sign_number(3, b"other"), 3, ConfigurationError, "of another recovery"),
        (sign_number(1), 3, ConfigurationError, "expected at least 2"),
        (sign_number(3), 2, ConfigurationError, "for incarnation 3"),
    ],
    ids=["forged", "replayed", "earlier", "old_serials"],
)
def test_leader_refuses_an_invalid_incarnation(
    signed_incarnation, serial_number, expected_error, expected_message
):
    state, min_serial = create_view(2).state, serial_number * INCARNATION_SIZE

    with pytest.raises(expected_error, match=expected_message):
        install_incarnation(state, AUTHORITY_KEY, signed_incarnation, min_serial)


def test_attempt_numbers_follow_the_policy_once():
    view = create_view(2)

    view.state = advance_attempt_count(view).state

    assert view.state.attempt_count + 1 == view.state.first_prunable_attempt
    assert view.state.attempt_count == 2 * INCARNATION_SIZE
    assert advance_attempt_count(view) is None


@pytest.mark.parametrize(
    ("report", "is_problem"),
    [
        (sign_number(2, b"other"), True),
        (sign_number(7, b"other"), True),
        (sign_number(1, b"other"), False),
        (sign_number(2), False),
        (sign_number(7, b"other", derive_signing_key("site")), False),
        (b"\x04garbage", False),
    ],
    ids=["same_number", "higher", "lower", "own", "forged", "garbage"],
)
def test_only_a_signed_report_asks_for_a_new_incarnation(report, is_problem):
    view, reported = create_view(2), ReportedIncarnations()

    reported.add_report(view, report)
    reported.add_report(view, sign_number(1, b"first"))

    assert bool(reported.list_problems(view)) == is_problem


def test_site_joins_runs_of_one_recovery_in_each_incarnation(tmp_path):
    context = get_membership(4, 3).create_context

    def join_run(serial_number, attempt, signed_incarnation):
        run = context(attempt=attempt)
        run.policy = replace(run.policy, serial=serial_number * INCARNATION_SIZE)
        with open_guard(tmp_path) as guard:
            asyncio.run(guard.join_run(run, signed_incarnation))

    with pytest.raises(ProtocolError, match=f"expected at most {INCARNATION_SIZE - 1}"):
        join_run(0, INCARNATION_SIZE + 1, sign_number(1))
    join_run(1, INCARNATION_SIZE + 5, sign_number(1))
    with pytest.raises(ProtocolError, match="already used incarnation 1"):
        join_run(1, INCARNATION_SIZE + 6, sign_number(1, b"other"))
    with pytest.raises(ProtocolError, match="run sequence number"):
        join_run(1, INCARNATION_SIZE + 5, sign_number(2))
    with pytest.raises(ProtocolError, match="policy serial"):
        join_run(0, 7, b"")
    join_run(1, INCARNATION_SIZE + 6, b"")

    assert read_guard_state(tmp_path).signed_incarnation == sign_number(1)


@given(st.lists(st.integers(0, MAX_ATTEMPT + 1) | st.integers(0, 2 * INCARNATION_SIZE)))
def test_attempt_keys_sort_like_their_numbers(attempts):
    assert sorted(attempts, key=get_attempt_key) == sorted(attempts)


@given(st.lists(st.tuples(st.integers(0, 9), st.integers(0, 10**9)), max_size=6))
def test_recovery_outranks_every_state_of_the_known_recoveries(steps):
    states = [STATE]
    for recovery_count, (source_index, commit_count) in enumerate(steps, 1):
        source = states[source_index % len(states)]
        state = create_recovered_state(source, b"nonce", recovery_count, 0.0)

        assert state.awaits_incarnation and state.settings.paused
        assert state.epoch > max(item.epoch for item in states)
        assert state.sequence_number > max(item.sequence_number for item in states)
        number = state.sequence_number + commit_count
        states.append(replace(state, sequence_number=number, epoch=state.epoch + commit_count))


def test_process_ends_for_a_later_recovery_or_for_that_of_a_majority():
    own_state = replace(STATE, recovery_nonce=b"own", sequence_number=5)
    earlier = replace(STATE, recovery_nonce=b"other", sequence_number=4)
    detector = HistoryChangeDetector(majority_size=2)

    detector.check_state("a", replace(own_state, sequence_number=6), own_state)
    for _ in range(2):
        detector.check_state("b", earlier, own_state)

    with pytest.raises(HistoryChangedError, match="c continues another"):
        detector.check_state("c", earlier, own_state)
    with pytest.raises(HistoryChangedError):
        HistoryChangeDetector(2).check_state("a", replace(earlier, sequence_number=6), own_state)
