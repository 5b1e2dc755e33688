"""With several jobs on one chain, a destroyed entry is described for every job that it affects."""

from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.administration.backups.losses import derive_lost_records, describe_gaps
from secagg.protocol.manifest import Manifest
from secagg.protocol.rounds.state import ClusterState, get_audit_key, get_version_key
from secagg.protocol.settings import Settings
from secagg.protocol.wire import create_blob_ref, encode
from secagg.storage.ledger.chain import trace_chain
from secagg.storage.ledger.entry import Entry, create_successor
from secagg.storage.ledger.job_states import read_job_states
from tests.support.ledger_entries import collect_headers

JOBS = ("default", "a", "b")
BLOB = create_blob_ref(0, b"")


def create_history(commits):
    """Every job starts at version 0. A `phase` commit writes no record."""
    entries, states = [Entry(generation=0, offset=1)], {}
    for number, (job, kind) in enumerate([*((job, "version") for job in JOBS), *commits]):
        state = states.get(job) or ClusterState(
            job=job, job_names=JOBS, roster=BLOB, head=b"", signed_policy=b"", settings=Settings()
        )
        state, records = replace(state, sequence_number=number), {}
        if kind == "version":
            version = state.head_manifest.version + 1 if state.head else 0
            state = replace(state, head=encode(Manifest(version=version, model=BLOB)))
            records = {get_version_key(version, job): state.head}
        elif kind == "command":
            state = replace(state, settings=Settings(max_versions=number))
            records = {get_audit_key(number): b""}
        states[job] = state
        entries.append(create_successor(entries[-1], encode(state), records, job=job))
    return entries[1:], states


def salvage_history(head, kept_entries):
    by_id = {entry.id: entry for entry in (*kept_entries, head)}
    chain = trace_chain(head.header, collect_headers(by_id.values()))
    records = derive_lost_records(head, chain, by_id.get)
    for entry in by_id.values():
        records |= entry.records
    text = " ".join(describe_gaps(head, chain, records, by_id.get))
    return read_job_states(head, chain.headers, by_id.get), records, text


@given(
    st.lists(st.tuples(st.sampled_from(JOBS), st.sampled_from(["version", "command", "phase"]))),
    st.sets(st.integers(0, 15), max_size=3),
    st.booleans(),
)
def test_every_lost_version_and_command_effect_is_named(commits, lost_indexes, is_backup):
    entries, expected_states = create_history(commits)
    kept_entries = [
        entry
        for index, entry in enumerate(entries)
        if index not in lost_indexes and (entry.records or not is_backup)
    ]

    states, records, text = salvage_history(entries[-1], kept_entries)

    for job, expected in expected_states.items():
        if (state := states.get(job)) is None:
            assert f"No intact entry holds a state of the job {job!r}" in text
            continue
        version = state.head_manifest.version
        if (state.head, state.settings) != (expected.head, expected.settings):
            assert f"The job {job!r} returns to" in text
            assert f"with version {version}. Also lost: version {version + 1} and" in text
        if any(get_version_key(item, job) not in records for item in range(version + 1)):
            assert "the record of version(s)" in text


def test_job_without_an_entry_in_the_gap_is_not_named():
    entries, _ = create_history([("a", "version"), ("b", "version"), ("default", "command")])

    _, _, text = salvage_history(entries[-1], entries[:-2])

    assert "The job 'b' returns to" in text
    assert "'a'" not in text


def test_later_state_of_the_job_supplies_its_lost_version():
    commits = [("a", "version"), ("default", "command"), ("a", "command"), ("default", "command")]
    entries, states = create_history(commits)

    _, records, text = salvage_history(entries[-1], entries[:3] + entries[4:])

    assert records[get_version_key(1, "a")] == states["a"].head
    assert "version" not in text
    assert text.endswith("The effects of those commands are kept.")
