"""The cluster state in the ledger's entries."""

from secagg.coordinator.ledger.tail import SupersededError
from secagg.coordinator.ledger.writer import LedgerWriter
from secagg.protocol.rounds.state import get_version_key
from secagg.protocol.rounds.transitions import Proposal, stamp_state
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.protocol.wire import FORMAT_VERSION, encode


class StateRecord:
    def __init__(self, data: bytes) -> None:
        upgrade = upgrade_state(data)
        self.state = upgrade.state
        self.encoded = data if data[0] == FORMAT_VERSION else encode(self.state)
        self.upgrade_records = upgrade.records
        """The next commit must include these. Empty unless an earlier release wrote `data`."""


async def commit_proposal(writer: LedgerWriter, proposal: Proposal, now: float) -> StateRecord:
    """Return once the proposal is released. The caller bounds the wait by cancelling."""
    for key, value in proposal.records.items():
        if writer.ledger.has_record(key) and await writer.ledger.get_record(key) != value:
            raise SupersededError(f"the ledger already has another record of key={key!r}")
    encoded = encode(stamp_state(proposal.state, now))
    has_version = get_version_key(proposal.state.head_manifest.version) in proposal.records
    await writer.commit_entry(
        encoded, proposal.records, proposal.deleted_keys, has_version=has_version
    )
    return StateRecord(encoded)
