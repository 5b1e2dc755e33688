"""The jobs' states in the ledger's entries."""

import asyncio
import secrets
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from secagg.concurrency import Notifier
from secagg.coordinator.ledger.tail import SupersededError
from secagg.coordinator.ledger.writer import LedgerWriter
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.privacy.account import SpendingAccount
from secagg.protocol.rounds.state import ClusterState, FederationState, get_version_key
from secagg.protocol.rounds.transitions import Proposal, stamp_state
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.protocol.wire import FORMAT_VERSION, encode
from secagg.storage.store import OversizedValueError

_COMMAND_TOKEN_BYTES = 16
FederationChange = Callable[[ClusterState], Proposal | None]


class StateRecord:
    def __init__(self, data: bytes) -> None:
        upgrade = upgrade_state(data)
        self.state = upgrade.state
        self.encoded = data if data[0] == FORMAT_VERSION else encode(self.state)
        self.upgrade_records = upgrade.records
        """The next commit must include these. Empty unless an earlier release wrote `data`."""


class StateStore:
    """The committed states during one term of one leader. It orders the commits of all drivers.

    Only a job's own driver changes its record. Only the claim of the epoch, commands and tasks
    change the federation's. The last two hold `command_lock` from reading a state until the commit.
    """

    def __init__(
        self,
        writer: LedgerWriter,
        records: Mapping[str, StateRecord],
        broadcast_state: Callable[[str, bytes], None],
    ) -> None:
        """`records` are those of the released tail, by job."""
        states = [record.state for record in records.values()]
        self.ledger = writer.ledger
        self.federation: FederationState = max(states, key=lambda state: state.sequence_number)
        self.states = {state.job: state.adopt_federation(self.federation) for state in states}
        """By job. A value is replaced when the job's or the federation's record changes."""
        self.spending = SpendingAccount()
        """The leader replaces it by that of the ledger's records before any driver starts."""
        self.has_failed_commit = False
        """If so, the store may hold a later state than `states`, and the term must end."""
        self.changed = Notifier()
        self.command_lock = asyncio.Lock()
        self.command_token = b""
        """What the next command must carry; see `Command.token`."""
        self.replace_command_token()
        self._writer = writer
        self._broadcast_state = broadcast_state
        self._commit_lock = asyncio.Lock()

    @property
    def voter_names(self) -> tuple[str, ...]:
        return self._writer.voters

    def replace_command_token(self) -> None:
        self.command_token = secrets.token_bytes(_COMMAND_TOKEN_BYTES)

    async def commit_proposal(
        self, proposal: Proposal, now: float, *, changes_federation: bool = False
    ) -> None:
        """Return once the proposal is released. The caller bounds the wait by cancelling.

        Without `changes_federation`, the proposal may stem from an earlier federation record. That
        is safe, because an attempt keeps the roster with which it opened.
        """
        for key, value in proposal.records.items():
            if self.ledger.has_record(key) and await self.ledger.get_record(key) != value:
                raise SupersededError(f"the ledger already has another record of key={key!r}")
        async with self._commit_lock:
            await self._commit_state(proposal, now, changes_federation)

    async def commit_federation_change(
        self, change: FederationChange, get_time: Callable[[], float]
    ) -> None:
        """Commit without any driver, so that no round waits for more than this one entry.

        `change` gets the newest state of a job, and may alter only the federation's fields.
        """
        async with self.command_lock, self._commit_lock:
            if (proposal := change(self.states[DEFAULT_JOB])) is not None:
                await self._commit_state(proposal, get_time(), changes_federation=True)

    async def commit_records(self, records: Mapping[str, bytes]) -> None:
        """Add records without a change of any state."""
        await self._writer.commit_entry(None, records)

    async def _commit_state(self, proposal: Proposal, now: float, changes_federation: bool) -> None:
        state = self._stamp_state(proposal.state, now, changes_federation)
        version_key = get_version_key(state.head_manifest.version, state.job)
        state = StateRecord(encoded := encode(state)).state  # Every node must be able to read it.
        try:
            await self._writer.commit_entry(
                encoded,
                proposal.records,
                proposal.deleted_keys,
                has_version=version_key in proposal.records,
                job=state.job,
            )
        except Exception as error:
            self.has_failed_commit |= not isinstance(error, OversizedValueError)
            raise
        self.federation = state
        self.states = {job: item.adopt_federation(state) for job, item in self.states.items()}
        self.states[state.job] = state
        self._broadcast_state(state.job, encoded)
        self.changed.notify()

    def _stamp_state(
        self, state: ClusterState, now: float, changes_federation: bool
    ) -> ClusterState:
        newest = self.federation
        if not changes_federation:
            state = state.adopt_federation(newest)
        counters = {"sequence_number": newest.sequence_number, "updated_at": newest.updated_at}
        return stamp_state(replace(state, **counters), now)
