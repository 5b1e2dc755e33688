"""The newest state of each job, as of one entry."""

from collections.abc import Callable, Sequence

from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.storage.ledger.entry import Entry, EntryHeader, EntryId


def salvage_job_states(
    head: Entry, chain: Sequence[EntryHeader], read_entry: Callable[[EntryId], Entry | None]
) -> dict[str, bytes]:
    """Return each job's state by name, for a recovery. `chain` starts with its oldest entry.

    A backup holds only the chain, and a disk may have lost an entry without records. The job's
    newest entry of the chain then stands in. It has every version and every command, because each
    of those writes a record, so it lacks only the progress of the attempt that was open, unless
    a gap of the chain follows it, which the caller must report. A job without any readable entry
    is omitted.
    """
    states = dict(head.states)
    for job, entry_id in head.state_entry_ids.items():
        earlier_ids = (header.id for header in reversed(chain))
        entries = filter(None, map(read_entry, (entry_id, *earlier_ids)))
        if entry := next((item for item in entries if job in item.states), None):
            states[job] = entry.states[job]
    return states


def read_job_states(
    head: Entry, chain: Sequence[EntryHeader], read_entry: Callable[[EntryId], Entry | None]
) -> dict[str, ClusterState]:
    """Decode the result of `salvage_job_states`. The default job comes first."""
    encoded_states = salvage_job_states(head, chain, read_entry)
    federation = upgrade_state(head.state).state
    return {
        job: upgrade_state(encoded_states[job]).state.adopt_federation(federation)
        for job in federation.job_names
        if job in encoded_states
    }
