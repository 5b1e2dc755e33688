"""The first entry of a new federation."""

from collections.abc import Iterable

from secagg.configuration import Genesis
from secagg.protocol.rounds.transitions import create_initial_state
from secagg.protocol.wire import encode
from secagg.storage.ledger.entry import Entry


def create_genesis_entry(genesis: Genesis, replica_names: Iterable[str]) -> Entry:
    """Return the same entry on every replica. It is the only entry of generation 0 in a cluster."""
    proposal = create_initial_state(
        genesis.manifest, genesis.signed_policy, genesis.signed_roster, genesis.settings
    )
    members = tuple(sorted(replica_names))
    return Entry(
        generation=0,
        offset=1,
        members=members,
        voters=members,
        state=encode(proposal.state),
        records=dict(proposal.records),
    )
