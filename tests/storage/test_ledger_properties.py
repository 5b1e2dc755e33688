"""Properties of the entry parser, the chain and the index, against a dictionary as the model."""

import contextlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.errors import FormatVersionError, ProtocolError
from secagg.storage.ledger.chain import list_superseded, select_head, trace_chain
from secagg.storage.ledger.entry import (
    EntryId,
    create_import_entries,
    create_start_entry,
    create_successor,
    decode_entry,
    parse_entry_id,
)
from secagg.storage.ledger.index import MissingEntryError, RecordIndex, read_records
from tests.support.ledger_entries import NAMES, collect_headers, create_first_entry, extend_history

seeded = settings(derandomize=True, deadline=None, max_examples=150)
KEYS = st.text("abé/", min_size=1, max_size=2)
COUNTS = st.integers(0, 2**62)


@st.composite
def draw_history(draw):
    """Commits, rebuilds and recoveries. The last entry is never a start entry."""
    entries = [create_first_entry()]
    for index in range(draw(st.integers(1, 10))):
        kind, last = draw(st.sampled_from(["commit"] * 3 + ["rebuild", "recover"])), entries[-1]
        if kind != "commit":
            start = create_start_entry(last, last.generation + 1, NAMES, b"nonce")
            if kind == "recover":
                start = replace(start, recovery_ids=(*last.recovery_ids, bytes([index])))
            entries.append(start)
        records = draw(st.dictionaries(KEYS, st.binary(max_size=4), max_size=2))
        deleted_keys = draw(st.lists(KEYS, max_size=1))
        entries.append(create_successor(entries[-1], b"state", records, deleted_keys))
    return entries


def list_chain_ids(entries):
    return [entry.id for entry in entries if entry.records or entry.deleted_keys]


@seeded
@given(draw_history())
def test_entry_survives_encoding(entries):
    for entry in entries:
        decoded = decode_entry(entry.encoded)
        assert (decoded, decoded.id, decoded.header) == (entry, entry.id, entry.header)


@seeded
@given(draw_history(), st.data())
def test_changed_encoding_is_refused_or_has_another_id(entries, data):
    entry = data.draw(st.sampled_from(entries))
    start = data.draw(st.integers(0, len(entry.encoded)))
    stop = data.draw(st.integers(start, len(entry.encoded)))
    changed = entry.encoded[:start] + data.draw(st.binary(max_size=4)) + entry.encoded[stop:]

    with contextlib.suppress(ProtocolError):
        assert (decode_entry(changed).id == entry.id) == (changed == entry.encoded)


def test_entry_of_a_later_format_names_the_remedy():
    with pytest.raises(FormatVersionError, match=r"format_version=5.*upgrade secagg"):
        decode_entry(b"\5" + create_first_entry().encoded[1:])


@seeded
@given(COUNTS, COUNTS, st.binary(min_size=32, max_size=32), st.text("0a-/.\n", min_size=1))
def test_entry_has_exactly_one_name(generation, offset, digest, extra_text):
    entry_id = EntryId(generation, offset, digest)

    assert parse_entry_id(str(entry_id)) == entry_id
    assert parse_entry_id(f"{entry_id}{extra_text}") is None
    assert parse_entry_id(f"{extra_text}{entry_id}") is None


@seeded
@given(draw_history(), st.randoms())
def test_chain_is_found_among_entries_in_any_order(entries, generator):
    pending_start = create_start_entry(entries[-1], 99, NAMES, b"nonce")
    imported = list(create_import_entries([("other", b"")]))
    candidates = [*entries, pending_start, *imported]
    headers = collect_headers(generator.sample(candidates, len(candidates)))

    head = select_head(headers.values())
    chain = trace_chain(head, headers)

    assert head.id == entries[-1].id
    assert ([item.id for item in chain.headers], chain.gaps) == (list_chain_ids(entries), [])


@seeded
@given(draw_history(), st.data())
def test_each_loss_is_a_gap_and_costs_no_other_entry(entries, data):
    lost_ids = data.draw(st.sets(st.sampled_from([entry.id for entry in entries[:-1]])))
    headers = collect_headers(entry for entry in entries if entry.id not in lost_ids)
    chain_ids = list_chain_ids(entries)

    chain = trace_chain(entries[-1].header, headers)

    assert [item.id for item in chain.headers] == [i for i in chain_ids if i not in lost_ids]
    newest_of_each_gap = [
        entry_id
        for entry_id, next_id in zip(chain_ids, [*chain_ids[1:], None], strict=True)
        if entry_id in lost_ids and next_id not in lost_ids
    ]
    assert [gap.missing for gap in chain.gaps] == newest_of_each_gap[::-1]


@seeded
@given(draw_history(), KEYS, KEYS, st.integers(0, 5), st.integers(0, 10))
def test_index_equals_a_dictionary(entries, start, end, limit, initial_count):
    expected = {}
    for entry in entries:
        expected = {key: expected[key] for key in expected.keys() - entry.deleted_keys}
        expected |= entry.records
    index = RecordIndex(entry.header for entry in entries[:initial_count])
    for entry in entries[initial_count:]:
        index.append_entry(entry.header)
    read_entry = {entry.id: entry for entry in entries}.get

    assert list(read_records(index.list_locations(), read_entry)) == sorted(expected.items())
    page = [key for key, _ in index.list_locations(start, end, limit)]
    assert page == [key for key in sorted(expected) if start <= key < end][:limit]


@seeded
@given(draw_history(), st.data())
def test_release_supersedes_only_earlier_entries_without_records(entries, data):
    index = data.draw(st.integers(0, len(entries) - 1))
    released, chain_ids = entries[index], list_chain_ids(entries[: index + 1])
    others = [
        entry.header
        for entry in entries
        if entry.id not in chain_ids and len(entry.recovery_ids) <= len(released.recovery_ids)
    ]

    obsolete_ids, forked_ids = list_superseded(released.header, others)

    assert obsolete_ids == [entry.id for entry in entries[:index] if entry.id not in chain_ids]
    assert forked_ids == []


def test_recovery_outranks_a_longer_branch_which_becomes_a_fork():
    first = create_first_entry()
    discarded = extend_history(create_start_entry(first, 7, NAMES, b""), 4)
    start = replace(create_start_entry(first, 1, NAMES, b""), recovery_ids=(b"id",))
    recovered = create_successor(start, b"recovered")
    headers = collect_headers([*discarded, recovered])

    assert select_head(headers.values()).id == recovered.id
    assert list_superseded(recovered.header, headers.values()) == (
        [discarded[0].id, discarded[2].id],
        [discarded[1].id, discarded[3].id],
    )


def test_only_members_of_both_entries_vote():
    demotion = create_successor(create_first_entry(), b"state", members="ab")
    removal = create_successor(demotion, b"state", members="ab")
    addition = create_successor(removal, b"state", members="abc")

    assert (demotion.members, removal.members, addition.members) == (NAMES, ("a", "b"), NAMES)
    assert demotion.voters == removal.voters == addition.voters == ("a", "b")
    assert create_successor(addition, b"state").voters == NAMES


@seeded
@given(st.lists(st.integers(0, 50_000), max_size=8))
def test_imported_chain_holds_every_record_and_has_no_head(sizes):
    records = [(f"key/{index}", bytes(size)) for index, size in enumerate(sizes)]
    entries = {entry.id: entry for entry in create_import_entries(records)}
    headers = collect_headers(entries.values())
    adopter = replace(create_first_entry(), records={}, previous=max(entries, default=None))

    index = RecordIndex(trace_chain(adopter.header, headers).headers)

    assert select_head(headers.values()) is None
    assert list(read_records(index.list_locations(), entries.get)) == records


def test_record_of_a_missing_entry_names_that_entry():
    entry = create_first_entry()

    with pytest.raises(MissingEntryError, match=str(entry.id)):
        list(read_records(RecordIndex([entry.header]).list_locations(), lambda _: None))
