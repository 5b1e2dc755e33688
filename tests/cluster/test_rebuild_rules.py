"""The decisions outside the model: the reasons to wait, and unrelated histories."""

import pytest

from secagg.cluster import rebuild_rules as rules
from secagg.cluster.rebuild_rules import LedgerSummary
from secagg.storage.ledger.entry import EntryHeader, EntryId

ORIGIN = rules.create_recovery_id(0, b"origin")
OTHER_ORIGIN = rules.create_recovery_id(0, b"other")
RECOVERY = rules.create_recovery_id(5, b"first")
OTHER_RECOVERY = rules.create_recovery_id(5, b"second")
EMPTY = LedgerSummary()


def create_header(generation, offset, members="abc", recovery_ids=(ORIGIN,)):
    entry_id = EntryId(generation, offset, b"".join(recovery_ids))
    return EntryHeader(entry_id, recovery_ids, tuple(members), None, True, (), ())


def create_summary(*headers, **fields):
    return LedgerSummary(headers=rules.summarize_headers(headers), has_ledger=True, **fields)


CURRENT = create_summary(create_header(1, 9))
WITHOUT_C = create_summary(create_header(1, 9, "ab"))
OLDER = create_summary(create_header(1, 8))
RECOVERED = create_summary(create_header(5, 1, recovery_ids=(ORIGIN, RECOVERY)))
AFTER_RECOVERY = create_summary(create_header(6, 3, recovery_ids=(ORIGIN, RECOVERY)))
AFTER_OTHER_RECOVERY = create_summary(create_header(7, 3, recovery_ids=(ORIGIN, OTHER_RECOVERY)))
UNRELATED = create_summary(create_header(4, 99, recovery_ids=(OTHER_ORIGIN,)))


@pytest.mark.parametrize(
    ("summaries", "expected_text"),
    [
        pytest.param([CURRENT], "fewer than 2 replicas answer: b is unreachable", id="alone"),
        pytest.param([CURRENT] * 2, "c is unreachable. Start the unreachable", id="absent_member"),
        pytest.param([CURRENT, EMPTY, EMPTY], "c has no ledger. Follow docs/op", id="two_lost"),
        pytest.param(
            [WITHOUT_C, create_summary(create_header(1, 9, "ab"), can_store=False), OLDER],
            "b cannot write",
            id="full_member_beside_a_removed_one",
        ),
        pytest.param(
            [create_summary(create_header(1, 9), lost_id=create_header(1, 10).id), *[CURRENT] * 2],
            "which a knows as released",
            id="lost_newest_entry",
        ),
        pytest.param([WITHOUT_C, EMPTY], "may hold a later history", id="one_ledger_of_two"),
        pytest.param([CURRENT, UNRELATED, EMPTY], "two histories", id="no_majority_history"),
        pytest.param(
            [RECOVERED, *[AFTER_OTHER_RECOVERY] * 2], "two histories", id="unused_recovery"
        ),
    ],
)
def test_wait_names_its_cause(summaries, expected_text):
    assert expected_text in rules.plan_rebuild("abc", dict(zip("abc", summaries, strict=False)))


@pytest.mark.parametrize(
    ("summaries", "expected_head", "expected_members"),
    [
        pytest.param([CURRENT, CURRENT, UNRELATED], CURRENT, "abc", id="outvoted"),
        pytest.param([CURRENT, CURRENT, EMPTY], CURRENT, "ab", id="empty_disk_joins_later"),
        pytest.param([WITHOUT_C, EMPTY, OLDER], WITHOUT_C, "ab", id="empty_disk_is_needed"),
        pytest.param([WITHOUT_C, WITHOUT_C, OLDER], WITHOUT_C, "ab", id="removed_one_joins_later"),
        pytest.param([RECOVERED, EMPTY, EMPTY], RECOVERED, "abc", id="recovery"),
        pytest.param([AFTER_RECOVERY, CURRENT, CURRENT], AFTER_RECOVERY, "abc", id="two_missed_it"),
    ],
)
def test_plan_has_the_expected_head_and_members(summaries, expected_head, expected_members):
    plan = rules.plan_rebuild("abc", dict(zip("abc", summaries, strict=False)))

    assert (plan.head, plan.members) == (expected_head.headers[0], tuple(expected_members))
    assert all(plan.generation > item.id.generation for s in summaries for item in s.headers)


@pytest.mark.parametrize(
    ("own_header", "lost_header"),
    [
        pytest.param(create_header(1, 8), create_header(5, 1), id="unused_recovery"),
        pytest.param(*UNRELATED.headers, create_header(4, 100), id="other_history"),
    ],
)
def test_entry_that_only_a_damaged_disk_ever_held_blocks_no_rebuild(own_header, lost_header):
    damaged = create_summary(own_header, lost_id=lost_header.id)

    plan = rules.plan_rebuild("abc", {"a": damaged, "b": CURRENT, "c": CURRENT})

    assert (plan.head,) == CURRENT.headers


def test_lost_first_entry_of_a_generation_blocks_the_rebuild():
    headers = (create_header(1, 9), create_header(2, 0))
    summary = create_summary(*headers, lost_id=create_header(2, 1).id)

    assert "knows as released" in rules.plan_rebuild("abc", dict.fromkeys("abc", summary))


def test_successor_of_a_recovery_on_a_single_replica_is_no_recovery():
    headers = [create_header(5, offset, recovery_ids=(ORIGIN, RECOVERY)) for offset in (1, 2)]

    assert list(map(rules.is_recovery_entry, headers)) == [True, False]


def test_only_a_used_recovery_keeps_a_replica_from_joining_an_older_majority():
    start = create_header(2, 0)

    assert "continues a recovery" in rules.find_join_conflict(start, AFTER_RECOVERY)
    for summary in (CURRENT, RECOVERED, UNRELATED, EMPTY):
        assert rules.find_join_conflict(start, summary) is None


def test_recovery_prefers_its_own_history_and_names_the_other():
    plan = rules.plan_recovery(AFTER_RECOVERY, [AFTER_OTHER_RECOVERY, CURRENT])

    assert (plan.head,) == AFTER_RECOVERY.headers
    assert plan.discarded_heads == AFTER_OTHER_RECOVERY.headers
    assert set(plan.known_ids) == {ORIGIN, RECOVERY, OTHER_RECOVERY}
    assert plan.generation == 8
    assert (rules.plan_recovery(CURRENT, [AFTER_RECOVERY]).head,) == AFTER_RECOVERY.headers


@pytest.mark.parametrize(
    ("marked_names", "recovery_id", "is_refused"),
    [
        ("abc", RECOVERY, True),
        ("bc", RECOVERY, True),
        ("c", RECOVERY, False),
        ("abc", OTHER_RECOVERY, False),
    ],
)
def test_used_recovery_does_not_take_effect_again_after_a_rollback(
    marked_names, recovery_id, is_refused
):
    summaries = dict(zip("abc", (RECOVERED, CURRENT, CURRENT), strict=True))
    for name in marked_names:
        mark = rules.Acknowledgements((ORIGIN, recovery_id), ((name, create_header(6, 9).id),))
        [header] = summaries[name].headers
        summaries[name] = create_summary(header, highest_id=header.id, acknowledgements=mark)

    plan = rules.plan_rebuild("abc", summaries)

    assert ("majority of the disks is lost" in str(plan)) == is_refused


def test_empty_disks_whose_marks_have_used_a_recovery_keep_it_from_taking_effect():
    summaries = {"a": RECOVERED}
    for name in "bc":
        mark = rules.Acknowledgements((ORIGIN, RECOVERY), ((name, create_header(6, 9).id),))
        summaries[name] = LedgerSummary(later_mark=mark)

    assert "majority of the disks is lost" in rules.plan_rebuild("abc", summaries)
