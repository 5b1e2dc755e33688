"""The cluster state in the consensus store. Each commit compares the revision last seen."""

import asyncio
import contextlib

from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.rounds.state import STATE_KEY
from secagg.protocol.rounds.transitions import Proposal, stamp_state
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.protocol.wire import FORMAT_VERSION, encode
from secagg.storage.store import ConflictError, Record, Store


class SupersededError(SecaggError):
    """Another replica changed the state, so this one is not the leader."""


class StateRecord:
    def __init__(self, record: Record) -> None:
        upgrade = upgrade_state(record.value)
        self.revision = record.revision
        self.state = upgrade.state
        self.encoded = record.value if record.value[0] == FORMAT_VERSION else encode(self.state)
        self.upgrade_records = upgrade.records
        """The next commit must include these. Empty unless an earlier release wrote `record`."""


async def read_state(store: Store, *, linearizable: bool = True) -> StateRecord | None:
    record = await store.get(STATE_KEY, linearizable=linearizable)
    return StateRecord(record) if record else None


async def commit_proposal(
    store: Store, revision: int, proposal: Proposal, now: float
) -> StateRecord:
    """Return only once the outcome is known. The caller bounds the wait by cancelling."""
    encoded = encode(stamp_state(proposal.state, now))
    expected_revisions = {STATE_KEY: revision, **dict.fromkeys(proposal.records, 0)}
    puts = {STATE_KEY: encoded, **proposal.records}
    while True:
        is_conflict = False
        try:
            new_revision = await store.commit(expected_revisions, puts, proposal.deleted_keys)
            return StateRecord(Record(STATE_KEY, encoded, new_revision))
        except ConflictError:
            is_conflict = True
        except UnavailableError:
            pass
        with contextlib.suppress(UnavailableError):
            record = await store.get(STATE_KEY)
            if record is not None and record.value == encoded:
                return StateRecord(record)
            if is_conflict or (record.revision if record else 0) != revision:
                raise SupersededError("another replica changed the cluster state")
        await asyncio.sleep(0.02)
