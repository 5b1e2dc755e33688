"""The requests that supervisors send to each other, and their replies."""

import msgspec

from secagg.cluster.etcd_binary import Version
from secagg.cluster.rebuild_rules import LedgerSummary
from secagg.configuration import NodeAddress
from secagg.protocol.health import Degradations
from secagg.storage.ledger.entry import EntryHeader, EntryId


class Request(msgspec.Struct, frozen=True, tag=True):
    """The name of the subclass selects the handler."""


class ReportRequest(Request, frozen=True):
    """The reply is a `Report`, which needs no disk access."""

    is_steady: bool = False
    """Whether the sender knows of no fault. Otherwise the receiver looks for one at once."""


class Report(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    start: EntryHeader | None = None
    """The start entry of the generation in which both its etcd and its core run."""
    has_leader: bool = False
    """Its etcd member has caught up, and follows a leader without an alarm."""
    running_names: frozenset[str] = frozenset()
    """The replicas that ran in its generation at its last poll, itself included."""
    can_release: bool = False
    """It has a leader, and `running_names` includes a majority of the ledger's voters."""
    is_coordinating: bool = False
    """It runs a rebuild. It says so before it asks, so that one of two sees the other."""
    is_joining: bool = False
    """It is about to join, or its etcd does not answer peers yet. It says so before it asks."""
    is_restart_planned: bool = False
    """It will restart its etcd once no replica with a lower name plans the same."""
    rejected_ids: frozenset[bytes] = frozenset()
    acknowledged_id: EntryId | None = None
    """The highest entry that its core has stored. Peers record it, to notice a rollback later."""
    degradations: Degradations = {}
    """Why each node counts as lost, according to this replica's children."""
    entry_count: int = 0
    """The length of its ledger, with which the duration of a summary or an offer grows."""


class PeerReportsRequest(Request, frozen=True):
    """The reply lists the reports that the receiver then collects, its own included."""


class SummaryRequest(Request, frozen=True):
    """The reply is a `LedgerSummary`. It only forecasts an offer, as the core keeps running."""


class EntriesRequest(Request, frozen=True):
    """The reply lists the encodings of an entry and of some of its chain, newest first."""

    entry_id: EntryId
    skips_entry: bool = False
    """Begin at the highest entry with records below `entry_id`, which is lost everywhere."""


class OfferRequest(Request, frozen=True):
    """Stop etcd and the core for a rebuild. The reply is an `Offer`."""

    sender: NodeAddress
    is_forced: bool = False
    """Stop even a working quorum."""
    known_start_ids: frozenset[EntryId] = frozenset()
    """Of the generations that the sender saw running. A delayed request must not stop a new one."""


class Offer(msgspec.Struct, frozen=True):
    address: NodeAddress
    summary: LedgerSummary
    nonce: bytes
    """It exists only in memory, and only until the replica confirms or tries to join."""


class ConfirmRequest(Request, frozen=True):
    """Confirm that the replica has not run since its offer. A member also stores the entry."""

    nonce: bytes
    encoded_start: bytes
    source_names: tuple[str, ...]
    """The participants, from which a member copies what it lacks of the chain."""
    relay_names: dict[str, str] = {}
    """For each source that the receiver may not reach, the replica that forwards its requests."""


class LaunchRequest(Request, frozen=True):
    """Every participant has confirmed, so the members form the new etcd cluster."""

    start_id: EntryId
    peer_urls: dict[str, str]


class RejectRequest(Request, frozen=True):
    """Durably record recoveries that have met the running majority."""

    recovery_ids: frozenset[bytes]


class JoinRequest(Request, frozen=True):
    """Replace the sender's etcd member with a new one. The reply has the members' peer URLs."""

    sender: NodeAddress
    start_id: EntryId
    etcd_version: Version


class RelayRequest(Request, frozen=True):
    """Forward a request of a rebuild, and return the reply. To the target, it is merely late."""

    target_name: str
    request: (
        ReportRequest
        | SummaryRequest
        | EntriesRequest
        | OfferRequest
        | ConfirmRequest
        | LaunchRequest
    )
    timeout_seconds: float


AnyRequest = (
    ReportRequest
    | PeerReportsRequest
    | SummaryRequest
    | EntriesRequest
    | OfferRequest
    | ConfirmRequest
    | LaunchRequest
    | RejectRequest
    | JoinRequest
    | RelayRequest
)
