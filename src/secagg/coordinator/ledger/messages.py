"""The requests with which replicas exchange ledger entries."""

from secagg.configuration import NodeAddress
from secagg.coordinator.peers import Peers
from secagg.errors import SecaggError
from secagg.protocol.wire import Document, decode, encode
from secagg.storage.ledger.entry import Entry, EntryId, decode_entry
from secagg.storage.ledger.index import MissingEntryError

LEDGER_PATH = "/v1/ledger"
RELAY_PATH = "/v1/ledger/relay"
REQUEST_TIMEOUT_SECONDS = 3.0


class TailOffer(Document, frozen=True, kw_only=True):
    """The leader's request to store its newest committed entry. It is also a heartbeat."""

    tail_id: EntryId
    encoded_tail: bytes | None
    """Omitted once the receiver has the entry."""
    released_id: EntryId | None
    encoded_skipped: tuple[bytes, ...] = ()
    """Earlier entries that the receiver has skipped and the tail needs, oldest first."""


class RelayRequest(Document, frozen=True, kw_only=True):
    """Pass on an offer from this replica's own ledger. The reply is the target's receipt."""

    target_name: str
    tail_id: EntryId
    released_id: EntryId | None
    received_id: EntryId | None
    """`newest_id` of the target's last receipt."""


class TailReceipt(Document, frozen=True, kw_only=True):
    newest_id: EntryId | None
    """The newest entry that the replica has received in its generation."""
    stored_id: EntryId | None
    """The newest entry that it has fsynced, with its chain. This is the acknowledgement."""
    is_unreachable: bool = False
    """A relay's answer that it got no receipt in time. Both IDs are then None."""


async def request_receipt(
    peers: Peers, replica: NodeAddress, message: TailOffer | RelayRequest
) -> TailReceipt:
    body = await peers.client.request(
        peers.get_core_endpoint(replica),
        "POST",
        LEDGER_PATH if isinstance(message, TailOffer) else RELAY_PATH,
        body=encode(message),
        timeout_seconds=REQUEST_TIMEOUT_SECONDS,
    )
    return decode(body, TailReceipt)


async def fetch_chain_page(
    peers: Peers, start: EntryId, stop: EntryId | None, *, limit: int | None = None
) -> list[Entry]:
    """Return the entry `start` and some of its chain, newest first, from any other replica."""
    params = {"start": str(start)} | ({"stop": str(stop)} if stop else {})
    if limit is not None:
        params["limit"] = str(limit)
    for replica in peers.list_replicas():
        if replica.name == peers.config.name:
            continue
        try:
            body = await peers.client.request(
                peers.get_core_endpoint(replica),
                "GET",
                LEDGER_PATH,
                params=params,
                timeout_seconds=REQUEST_TIMEOUT_SECONDS,
            )
            entries = [decode_entry(data) for data in decode(body, list[bytes])]
        except SecaggError:
            continue
        expected_ids = [start, *(entry.previous for entry in entries[:-1])]
        if [entry.id for entry in entries] == expected_ids:
            return entries
    raise MissingEntryError(start)
