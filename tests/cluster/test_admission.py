"""The admission rule, checked against every schedule of a small model."""

import dataclasses
import os

import msgspec
import pytest
from msgspec.structs import replace

from secagg.cluster import admission
from secagg.cluster.admission import Action, DiskCondition, GuardState, Report
from tests.cluster.admission_model import (
    can_lose_entry,
    can_override_lose_entry,
    is_deadlocked,
    search_schedules,
)

OLD_POSITION, NEW_POSITION = (2, 10), (2, 11)
EXTRA_ENTRY_COUNT = int(os.environ.get("SECAGG_TEST_EXTRA_ENTRY_COUNT", "0"))


def create_report(name, position=OLD_POSITION, condition=DiskCondition.PRESENT, **state):
    return Report(
        name=name,
        state=GuardState(**{"history_id": "history", **state}),
        condition=condition,
        log_position=position,
    )


def select_starters(names, reports):
    return {
        name
        for name in reports
        if admission.decide_without_quorum(name, names, reports).action is not Action.WAIT
    }


@pytest.mark.parametrize("starts_after_removal", [False, True])
@pytest.mark.parametrize(("replica_count", "entry_count"), [(3, 3), (5, 1)])
def test_no_schedule_loses_an_entry_or_deadlocks(replica_count, entry_count, starts_after_removal):
    state, state_count = search_schedules(
        replica_count, entry_count + EXTRA_ENTRY_COUNT, starts_after_removal=starts_after_removal
    )
    assert state is None
    assert state_count > 5000


def test_no_schedule_repeats_an_override():
    state, state_count = search_schedules(3, 3 + EXTRA_ENTRY_COUNT, starts_after_override=True)
    assert state is None
    assert state_count > 5000


def test_search_detects_a_rule_that_trusts_the_members_on_the_disk_of_an_override(monkeypatch):
    monkeypatch.setattr(admission, "_list_required_names", lambda _, record, __: record.names)
    assert can_lose_entry(search_schedules(3, 2, starts_after_override=True)[0])


def test_search_detects_a_rule_that_does_not_wait_for_absent_members(monkeypatch):
    monkeypatch.setattr(admission, "_has_all_writes", lambda *_: True)
    assert can_lose_entry(search_schedules(3, 1)[0])
    assert can_lose_entry(search_schedules(5, 1, starts_after_removal=True)[0])


@pytest.mark.parametrize(
    ("action", "is_violation"), [(Action.RESUME, can_lose_entry), (Action.WAIT, is_deadlocked)]
)
def test_search_detects_a_rule_that_ignores_log_order(monkeypatch, action, is_violation):
    monkeypatch.setattr(admission, "_compare_logs", lambda *_: admission.Decision(action))
    assert is_violation(search_schedules(3, 1)[0])


def test_search_detects_a_rule_that_ignores_the_voters_of_an_older_log(monkeypatch):
    get_membership = admission.get_membership
    monkeypatch.setattr(
        admission,
        "get_membership",
        lambda *arguments: dataclasses.replace(get_membership(*arguments), position=(0, 0)),
    )
    assert can_lose_entry(search_schedules(3, 2)[0])


def test_copy_from_before_the_first_boot_forms_no_second_cluster():
    reports = {name: create_report(name, None, DiskCondition.NEW, history_id="") for name in "abc"}
    assert select_starters("abc", reports) == set("abc")
    del reports["c"]
    assert select_starters("abc", reports) == set()
    reports["c"] = create_report("c")
    assert select_starters("abc", reports) == set()


def test_snapshot_from_the_moment_of_an_override_forms_no_cluster_of_one():
    record = {"generation": 1, "barrier_position": (0, 1), "member_names": frozenset("a")}
    reports = {"a": create_report("a", voter_count=1, **record)}
    assert select_starters("abc", reports) == set()
    assert select_starters("abc", reports | {"b": create_report("b")}) == set()
    assert select_starters("abc", reports | {n: create_report(n) for n in "bc"}) == {"a"}
    for name in "bc":
        reports[name] = create_report(
            name, NEW_POSITION, generation=1, barrier_position=NEW_POSITION
        )
    assert select_starters("abc", reports) == set("bc")


@pytest.mark.parametrize(
    ("override_names", "expected_names"),
    [
        pytest.param("", "", id="no_record"),
        pytest.param("a", "a", id="no_replica_joined"),
        pytest.param("ab", "a", id="joined_replica_answers"),
        pytest.param("ad", "", id="joined_replica_is_absent"),
        pytest.param("abc", "", id="others_can_promote"),
    ],
)
def test_override_starts_beside_absent_replicas_only_if_none_can_have_joined(
    override_names, expected_names
):
    chosen = create_report("a", generation=1, member_names=frozenset("a"), voter_count=1)
    reports = {name: create_report(name) for name in "bc"}
    reports["a"] = replace(chosen, override_names=frozenset(override_names))
    assert select_starters("abcde", reports) == set(expected_names)


@pytest.mark.parametrize(("membership_id", "expected_names"), [((1,), "abc"), ((0,), "ab")])
def test_lagging_member_counts_removed_ones_only_if_its_log_does(membership_id, expected_names):
    def create_member_report(name, position, membership_id):
        record = {"member_names": frozenset("abc"), "voter_count": 4, "barrier_position": position}
        return create_report(name, position, membership_id=membership_id, **record)

    reports = {name: create_member_report(name, NEW_POSITION, (1,)) for name in "ab"}
    reports["c"] = create_member_report("c", OLD_POSITION, membership_id)
    assert select_starters("abcde", reports) == set(expected_names)


def test_evidence_against_a_majority_of_disks_waits_for_the_operator():
    reports = {name: create_report(name, log_index=11 * (name != "c")) for name in "abc"}
    assert select_starters("abc", reports) == set()
    assert "Quorum loss" in admission.decide_without_quorum("c", "abc", reports).reason


@pytest.mark.parametrize(
    ("peer_state", "expected_error"),
    [({"peer_revisions": {"a": 6}}, "older copy"), ({"generation": 1}, "operator override")],
)
def test_peer_record_disqualifies_a_disk(peer_state, expected_error):
    reports = {"a": create_report("a", revision=5), "b": create_report("b", **peer_state)}
    current = admission.select_current_history(3, reports)
    assert expected_error in admission.find_disk_error(reports["a"], current)
    assert admission.find_disk_error(reports["b"], current) is None


def test_moved_disks_vote_only_if_the_others_need_them():
    reports = {name: create_report(name, condition=DiskCondition.COPIED) for name in "abc"}
    assert select_starters("abc", reports) == set("abc")
    assert select_starters("abc", {name: reports[name] for name in "ab"}) == set()
    reports |= {name: create_report(name) for name in "bc"}
    assert select_starters("abc", reports) == set("bc")
    reports["a"] = create_report("a", NEW_POSITION, DiskCondition.COPIED)
    assert "a" in select_starters("abc", reports)


def test_unrelated_history_stops_only_replicas_outside_a_majority():
    reports = {"a": create_report("a"), "b": create_report("b", history_id="other")}
    assert "unrelated histories" in admission.find_history_conflict("a", 3, reports)
    reports["c"] = create_report("c")
    assert admission.find_history_conflict("a", 3, reports) is None
    assert "unrelated histories" in admission.find_history_conflict("b", 3, reports)
    assert select_starters("abc", reports) == set("ac")
    reports["b"] = create_report("b", history_id="other", generation=1)
    assert admission.find_history_conflict("a", 3, reports) is None


def create_reports_with_one_longer_log():
    return {
        name: create_report(name, NEW_POSITION if name == "a" else OLD_POSITION) for name in "abc"
    } | {"b": replace(create_report("b"), is_running=True)}


def create_reports_after_removal():
    record = {"member_names": frozenset("ab"), "voter_count": 2, "barrier_position": NEW_POSITION}
    return {"a": create_report("a", NEW_POSITION, **record), "c": create_report("c")}


def create_empty_report(name):
    return create_report(name, None, DiskCondition.UNUSABLE, history_id="")


def test_wait_for_the_longest_log_names_a_step_that_ends_it():
    reports = create_reports_with_one_longer_log()
    assert "coordinator replace" in admission.decide_without_quorum("c", "abc", reports).reason
    assert select_starters("abc", reports | {"a": create_empty_report("a")}) == set("bc")


def test_wait_for_an_absent_member_advises_a_successor_only_if_that_ends_it():
    reports = {name: create_report(name) for name in "ac"}
    assert "coordinator replace" in admission.decide_without_quorum("a", "abc", reports).reason
    assert select_starters("abc", reports | {"b": create_empty_report("b")}) == set("ac")
    for name in "ac":
        reason = admission.decide_without_quorum(name, "abc", create_reports_after_removal()).reason
        assert "Quorum loss" in reason
        assert "coordinator replace" not in reason


@pytest.mark.xfail(strict=True, reason="HANG-48: the last entry may have been acknowledged")
def test_two_replicas_start_if_etcd_cannot_run_on_the_longest_log():
    assert select_starters("abc", create_reports_with_one_longer_log()) >= set("bc")


def test_two_intact_disks_resume_after_a_removal_and_a_lost_disk():
    reports = create_reports_after_removal() | {"b": create_empty_report("b")}
    assert select_starters("abc", reports) == {"a"}
    assert admission.decide_without_quorum("a", "abc", reports).action is Action.OVERRIDE


@pytest.mark.parametrize(
    ("name", "changes"),
    [
        pytest.param("b", None, id="other_voter_is_absent"),
        pytest.param("c", None, id="removed_replica_is_absent"),
        pytest.param("c", {"condition": DiskCondition.UNUSABLE}, id="two_disks_are_lost"),
        pytest.param("c", {"log_position": (3, 12)}, id="removed_replica_has_a_longer_log"),
        pytest.param("a", {"condition": DiskCondition.REMOVED}, id="own_member_is_removed"),
        pytest.param("a", {"condition": DiskCondition.COPIED}, id="own_disk_is_a_copy"),
        pytest.param("a", {"condition": DiskCondition.DAMAGED}, id="own_record_is_damaged"),
    ],
)
def test_last_voter_waits_unless_its_disk_must_have_every_write(name, changes):
    reports = create_reports_after_removal() | {"b": create_empty_report("b")}
    report = reports.pop(name)
    if changes:
        reports[name] = replace(report, **changes)
    assert select_starters("abc", reports) == set()


@pytest.mark.parametrize(("position", "is_expected"), [(OLD_POSITION, True), ((3, 12), False)])
def test_last_voter_overrides_an_earlier_member_only_with_the_most_recent_log(
    position, is_expected
):
    reports = create_reports_after_removal()
    reports["b"] = create_report("b", position, DiskCondition.REMOVED)
    assert admission.is_last_voter("a", "abc", reports) == is_expected


def test_search_detects_an_override_by_a_replica_that_lacks_an_entry(monkeypatch):
    def is_any_disk_empty(name, replica_names, reports):
        return len(reports) == 3 and any(not report.log_position for report in reports.values())

    monkeypatch.setattr(admission, "is_last_voter", is_any_disk_empty)
    assert can_override_lose_entry(search_schedules(3, 1)[0])


@pytest.mark.xfail(strict=True, reason="HANG-49: neither remaining voter is in every quorum")
def test_three_intact_disks_of_five_resume_after_a_removal_and_two_lost_disks():
    record = {"member_names": frozenset("abcd"), "voter_count": 4, "barrier_position": NEW_POSITION}
    reports = {name: create_report(name, NEW_POSITION, **record) for name in "ab"}
    reports |= {name: create_empty_report(name) for name in "cd"} | {"e": create_report("e")}
    assert select_starters("abcde", reports)


@pytest.mark.xfail(strict=True, reason="HANG-50: 0.2.0 has not removed the absent member")
def test_upgraded_replica_resumes_while_another_is_absent():
    state = msgspec.json.decode(
        b'{"history_id": "history", "active_names": ["a", "b"]}', type=GuardState
    )
    reports = {name: replace(create_report(name), state=state) for name in "ab"}
    reports["b"] = replace(reports["b"], is_running=True, is_verified=True)
    assert "a" in select_starters("abc", reports)
