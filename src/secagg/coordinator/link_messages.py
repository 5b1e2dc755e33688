"""Messages between a replica's core and every process of every node.

Each process keeps one link to each replica, so a new leader is heard without any discovery.
`link_heartbeats.py` describes how a silent link is found.
"""

from msgspec import field
from msgspec.structs import replace

from secagg.configuration import NodeAddress
from secagg.protocol.health import Degradations, HealthReport
from secagg.protocol.messages import SiteMessage
from secagg.protocol.placement import NodeWeights
from secagg.protocol.rounds.presence import Departure
from secagg.protocol.rounds.site_processes import ProcessConflict, SiteProcess
from secagg.protocol.wire import Document

LINK_PATH = "/v1/link"
MAX_LINK_MESSAGE_BYTES = 2**30


class Hello(Document, frozen=True):
    address: NodeAddress
    is_worker: bool
    software_version: str = ""


class Hints(Document, frozen=True, kw_only=True, omit_defaults=True):
    """The leader's volatile decisions for one job. None of them affects safety."""

    run: bytes = b""
    should_flush: bool = False
    expected_upload_end: float = 0.0
    earliest_upload_end: float = 0.0
    is_end_distant: bool = False
    """See `site_heartbeats.is_end_distant`."""
    prefetch_seconds: float = 0.0
    """The time over which the announced sites on fast links start to fetch the head, or 0."""
    cut_off: frozenset[int] = frozenset()
    lease_ends: dict[int, float] = field(default_factory=dict)
    """Of the run's disconnected sites, by roster index. They are for the next leader."""
    process_conflicts: dict[int, ProcessConflict] = field(default_factory=dict)
    """By roster index."""

    def omit_core_fields(self) -> "Hints":
        """Return the hints for a worker. The fields that only cores read change most often."""
        return replace(
            self,
            should_flush=False,
            expected_upload_end=0.0,
            earliest_upload_end=0.0,
            lease_ends={},
        )


class LeaderUpdate(Document, frozen=True, kw_only=True, omit_defaults=True):
    """`epoch` is 0 from a replica that does not lead. Unchanged parts are omitted."""

    epoch: int = 0
    followed_epoch: int = 0
    """The epoch of the leader that the sender hears, or 0."""
    time: float = 0.0
    interval_seconds: float | None = None
    """The longest time until the next update."""
    silent_names: frozenset[str] | None = None
    """From a core to its own workers: the replicas whose heartbeats it has stopped receiving."""
    states: tuple[bytes, ...] = ()
    """Of the jobs that have committed since the last update."""
    hints: dict[str, Hints] = field(default_factory=dict)
    """By job."""
    nodes: tuple[NodeAddress, ...] | None = None
    """From the leader: the nodes that have linked both a core and a worker."""
    weights: NodeWeights | None = None
    """From the leader."""
    verdicts: Degradations | None = None
    slow_names: frozenset[str] = frozenset()
    """The replicas that store the sender's blobs much more slowly than another replica does."""
    certificates: dict[str, bytes] | None = None
    """By node name, in DER. Sites need them to accept the nodes' hosts."""


class SiteEvent(Document, frozen=True, array_like=True):
    """News of the site at roster index `index`."""

    index: int
    message: SiteMessage | None = None
    departure: Departure | None = None
    silent_seconds: float = 0.0
    """With `departure`: the age of the site's last message."""
    staged_run: bytes | None = None
    """From a core: the run of the site's upload that it has verified; empty if that is lost."""
    processes: tuple[SiteProcess, ...] = ()
    """With an arrival, and whenever they change: all that the worker holds, the newest last."""


class EventBatch(Document, frozen=True, omit_defaults=True):
    """An empty batch is a heartbeat."""

    epoch: int
    events: dict[str, list[SiteEvent]] = field(default_factory=dict)
    """By job."""
    health: HealthReport | None = None
    """Omitted if unchanged."""
    spent_rhos: dict[int, float] = field(default_factory=dict)
    """By roster index: `Report.spent_rho` of the reports that are for no job of the federation."""
