"""A recovery takes effect only beside disks whose records its command has read."""

import pytest
from msgspec.structs import replace

from secagg.cluster import rebuild_rules as rules
from secagg.cluster.rebuild_rules import LedgerSummary
from secagg.protocol.rounds.state import get_attempt_key, get_audit_key, get_version_key
from secagg.storage.ledger.entry import Entry, decode_entry
from tests.cluster.test_rebuild_rules import EMPTY, ORIGIN, create_header


def create_summary(*headers, **fields):
    return LedgerSummary(
        headers=rules.summarize_headers(headers),
        newest_records=rules.summarize_records(headers),
        has_ledger=True,
        **fields,
    )


def create_commit(offset, key):
    return replace(create_header(1, offset), record_keys=(key,))


def run_recovery(own, *others):
    plan = rules.plan_recovery(own, others)
    recovery_ids = (*plan.known_ids, rules.create_recovery_id(plan.generation, b"recovery"))
    header = replace(create_header(plan.generation, 1, "abc", recovery_ids), review=plan.review)
    return replace(own, headers=(*own.headers, header), has_ledger=True)


def plan_rebuild(*summaries):
    """The first replica's token names the replicas that are given."""
    first, names = summaries[0], "abc"[: len(summaries)]
    first = replace(first, recovery_quorum=(first.headers[-1].id, tuple(names)))
    return rules.plan_rebuild("abc", dict(zip(names, (first, *summaries[1:]), strict=True)))


SEEN = create_commit(5, get_version_key(2))
RECOVERED = run_recovery(create_summary(SEEN))
LATER = create_summary(SEEN, create_commit(6, get_version_key(3)))


@pytest.mark.parametrize(
    ("key", "expected_text"),
    [
        (get_version_key(3), "b holds versions up to 3."),
        (get_version_key(7, "attempts"), "b holds versions up to 7 of job attempts."),
        (get_audit_key(9), "b holds commands."),
        ("secagg/privacy/1", "b holds privacy spending."),
    ],
)
def test_unread_record_is_named_and_outlasts_the_recovery(key, expected_text):
    holder = create_summary(SEEN, commit := create_commit(6, key))

    assert expected_text in plan_rebuild(RECOVERED, holder, EMPTY)
    assert expected_text in plan_rebuild(RECOVERED, holder)
    plan = plan_rebuild(RECOVERED, holder, create_summary(SEEN))
    assert (plan.head, plan.members, plan.recovery_ids) == (commit, ("b", "c"), (ORIGIN,))
    assert not rules.is_superseded(holder, RECOVERED.headers)


@pytest.mark.parametrize(
    "header",
    [create_header(2, 4), create_commit(6, get_attempt_key(9, "demand"))],
    ids=["no_record", "attempt"],
)
def test_unread_entry_without_a_confirmed_record_does_not_matter(header):
    assert plan_rebuild(RECOVERED, create_summary(SEEN, header)).head == RECOVERED.headers[-1]


def test_repeated_command_keeps_what_the_first_one_has_read():
    recovered = run_recovery(run_recovery(create_summary(SEEN), LATER))

    assert plan_rebuild(recovered, LATER).head == recovered.headers[-1]


def test_repeated_command_has_read_no_more_than_the_first_one():
    assert "b holds versions" in plan_rebuild(run_recovery(RECOVERED), LATER)


def test_history_that_a_used_recovery_has_left_does_not_matter():
    used = create_header(9, 3, "ac", RECOVERED.headers[-1].recovery_ids)
    recovered = run_recovery(create_summary(used))

    assert plan_rebuild(recovered, LATER).head == recovered.headers[-1]


@pytest.mark.parametrize("disk", [EMPTY, create_summary(SEEN, is_copy=True)], ids=["empty", "copy"])
def test_lost_disk_completes_a_majority_only_in_the_state_that_the_command_has_read(disk):
    read_disk = replace(disk, disk_nonce=b"read")
    recovered = run_recovery(create_summary(SEEN), read_disk)

    assert plan_rebuild(recovered, read_disk).head == recovered.headers[-1]
    assert "may hold a later history" in plan_rebuild(recovered, replace(disk, disk_nonce=b"new"))
    assert plan_rebuild(recovered, disk, EMPTY).head == recovered.headers[-1]


def test_only_a_recovery_entry_encodes_a_review():
    entry, review = Entry(generation=1, offset=1), RECOVERED.headers[-1].review

    assert b"review" not in entry.encoded and decode_entry(entry.encoded).header.review is None
    assert decode_entry(replace(entry, review=review).encoded).header.review == review
