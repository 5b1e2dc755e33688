"""The admission rules, checked against every staged history of a small model."""

import itertools

import pytest

from secagg.cluster import admission
from secagg.cluster.admission import Action, DiskCondition, GuardState, Report

OLD_POSITION, NEW_POSITION = (2, 10), (2, 11)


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


def list_violations(names):
    """A write reaches a quorum, all stop, one disk is rolled back without a trace, and any subset
    returns. It is a violation if a quorum without the write starts, or if all return in vain."""
    quorum_size = len(names) // 2 + 1
    subsets = [set(s) for size in range(1, 6) for s in itertools.combinations(names, size)]
    quorums = [subset for subset in subsets if len(subset) >= quorum_size]
    violations = []
    for writers, rolled_back, present in itertools.product(quorums, names, subsets):
        holders = writers - {rolled_back}
        reports = {
            name: create_report(name, NEW_POSITION if name in holders else OLD_POSITION)
            for name in present
        }
        starters = select_starters(names, reports)
        is_deadlocked = len(present) == len(names) and len(starters) < quorum_size
        if is_deadlocked or len(starters - holders) >= quorum_size:
            violations.append((writers, rolled_back, present))
    return violations


@pytest.mark.parametrize("names", ["abc", "abcde"])
def test_no_quorum_starts_without_the_acknowledged_write(names):
    assert list_violations(names) == []


def test_model_detects_a_rule_that_ignores_log_order(monkeypatch):
    monkeypatch.setattr(admission, "_select_voters", lambda reports, _: {r.name for r in reports})
    assert list_violations("abc")


@pytest.mark.parametrize(
    ("peer_state", "expected_error"),
    [({"peer_revisions": {"a": 6}}, "older copy"), ({"generation": 1}, "operator override")],
)
def test_peer_record_disqualifies_a_disk(peer_state, expected_error):
    reports = {"a": create_report("a", revision=5), "b": create_report("b", **peer_state)}
    assert expected_error in admission.find_disk_error(reports["a"], reports)
    assert admission.find_disk_error(reports["b"], reports) is None


def test_copied_disks_vote_only_if_all_replicas_are_present():
    reports = {
        name: create_report(name, condition=DiskCondition.COPIED, active_names=frozenset("ab"))
        for name in "abc"
    }
    assert select_starters("abc", reports) == set("abc")
    del reports["c"]
    assert select_starters("abc", reports) == set()


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_records_of_one_revision_are_united(order):
    active_names = {"a": frozenset("ab"), "b": frozenset("abc")}
    reports = {name: create_report(name, active_names=active_names[name]) for name in order}
    assert select_starters("abc", reports) == set()


def test_unrelated_histories_are_reported():
    reports = {"a": create_report("a"), "b": create_report("b", history_id="other")}
    assert "unrelated histories" in admission.find_history_conflict(reports)
    reports["b"] = create_report("b", history_id="other", generation=1)
    assert admission.find_history_conflict(reports) is None
