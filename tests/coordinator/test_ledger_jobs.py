"""Several jobs on one chain: each entry holds one job's state, and names those of the others."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.storage.ledger.chain import list_superseded, trace_chain
from secagg.storage.ledger.entry import create_start_entry, create_successor
from secagg.storage.ledger.job_states import salvage_job_states
from tests.coordinator.test_ledger_replication import run_group  # noqa: F401 - a fixture
from tests.support.corruption import flip_bit
from tests.support.ledger_entries import NAMES, collect_headers, create_first_entry
from tests.support.polling import wait_until

COMMITS = st.lists(st.tuples(st.sampled_from(["default", "b", "c", "d"]), st.booleans()))


def create_history(commits):
    """Each commit is a job and whether it writes a record. A job's first commit always does."""
    entries = [create_first_entry()]
    for index, (job, has_record) in enumerate(commits):
        is_new = all(entry.job_id != job for entry in entries)
        records = {f"k/{index}": b""} if has_record or is_new else {}
        entries.append(create_successor(entries[-1], b"%d" % index, records, job=job))
    return entries


@given(COMMITS)
def test_cleanup_keeps_exactly_the_chain_and_the_newest_state_of_each_job(commits):
    entries = create_history(commits)
    head = entries[-1]
    chain = trace_chain(head.header, collect_headers(entries)).headers

    others = [entry.header for entry in entries if entry.header not in chain]
    obsolete_ids, forked_ids = list_superseded(head.header, others)

    newest = {entry.job_id: entry for entry in entries}
    kept = {entry.id: entry for entry in entries if entry.id not in obsolete_ids}
    assert forked_ids == []
    assert kept.keys() == {item.id for item in (*chain, *newest.values())}
    assert salvage_job_states(head, chain, kept.get) == {
        job: entry.state for job, entry in newest.items()
    }


@given(COMMITS)
def test_chain_alone_has_each_jobs_last_state_with_records(commits):
    entries = create_history(commits)
    chain = {entry.id: entry for entry in entries if entry.records}

    states = salvage_job_states(entries[-1], [item.header for item in chain.values()], chain.get)

    assert states == {entry.job_id: entry.state for entry in (*chain.values(), entries[-1])}


def test_job_without_any_intact_entry_is_omitted():
    entries = create_history([("b", True), ("default", False)])

    states = salvage_job_states(entries[-1], [entries[0].header], {entries[0].id: entries[0]}.get)

    assert states.keys() == {"default"}


def test_commit_does_not_repeat_the_states_of_other_jobs():
    entry = create_first_entry()
    for job in ("b", "c", "d"):
        entry = create_successor(entry, bytes(220_000), job=job)

    assert len(create_successor(entry, b"small", job="default").encoded) < 1000


def test_successors_name_a_recovery_entry_but_never_a_start_entry():
    recovery = replace(create_first_entry(), recovered_states={"b": b"recovered"})
    start = create_start_entry(recovery, 1, NAMES, b"")

    assert create_successor(start, b"claim").state_entry_ids == {"b": recovery.id}
    with pytest.raises(ValueError, match="job='b' follows a start entry"):
        create_successor(start, b"state", job="b")


async def commit_interleaved_jobs(leader):
    """Return the newest states. That of the job `idle` is in an entry without records."""
    await leader.commit_entry(b"created", {"k/idle": b""}, job="idle")
    await leader.commit_entry(b"newest of idle", job="idle")
    for index in range(3):
        await leader.commit_entry(b"busy %d" % index, job="busy")
        await leader.commit_entry(b"default %d" % index, {f"k/{index}": b""}, job="default")
    return {"idle": b"newest of idle", "busy": b"busy 2", "default": b"default 2"}


@pytest.mark.parametrize("names", [("a",), NAMES])
def test_restarted_replica_reads_every_jobs_state_from_its_own_disk(run_group, names):  # noqa: F811
    async def script(group):
        async with group.lead() as leader:
            expected_states = await commit_interleaved_jobs(leader)
            await group.wait_for_release(leader)
        for name in names:
            await group.stop_replica(name)
        await group.start_replica(names[-1])

        ledger = group.ledgers[names[-1]]
        assert await ledger.load_states(ledger.released) == expected_states

    run_group(script, names)


def test_replica_that_missed_the_commits_copies_every_jobs_state(run_group):  # noqa: F811
    async def script(group):
        await group.stop_replica("c")
        async with group.lead() as leader:
            expected_states = await commit_interleaved_jobs(leader)
            await group.start_replica("c")
            await group.wait_for_release(leader)
        for name in "ab":
            await group.stop_replica(name)

        ledger = group.ledgers["c"]
        assert await ledger.load_states(ledger.released) == expected_states

    run_group(script)


def test_damaged_state_of_an_idle_job_is_repaired(run_group):  # noqa: F811
    async def script(group):
        async with group.lead() as leader:
            await commit_interleaved_jobs(leader)
            await group.wait_for_release(leader)
            directory = group.directories["c"]
            entry_id = leader.ledger.released.state_entry_ids["idle"]
            for path in directory.list_paths(entry_id):
                if path.exists():
                    flip_bit(path, 10)

            await wait_until(lambda: directory.read_entry(entry_id))

    run_group(script)
