"""The recorded history of a run: what sites sent and read, and what replicas stored.

The simulator, the deterministic tests, the demo and the benchmarks all record this format.

Times are Unix seconds of one machine. `site` is a roster index and `run` a descriptor digest.
Events of one site are in order. No event holds a key, a share or an update.
"""

import time
from collections import defaultdict
from collections.abc import Iterable
from typing import Any, Literal, TypeVar

import msgspec

from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.manifest import Manifest
from secagg.protocol.operations import AttemptRecord
from secagg.simulation.workload.scenario import FaultPhase

Step = FaultPhase | Literal["training"]


class Event(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    time: float = msgspec.field(default_factory=time.time)
    job: str = DEFAULT_JOB
    """It has no meaning in the events of `_SHARED_EVENT_TYPES`."""


class RunStarted(Event, frozen=True):
    """The first site of a process received this descriptor."""

    descriptor: bytes


class PhaseStarted(Event, frozen=True):
    attempt: int
    phase: FaultPhase


class StepStarted(Event, frozen=True):
    """`site` received the first request of the phase `step`, or called its trainer."""

    attempt: int
    site: int
    step: Step


class StepFinished(Event, frozen=True):
    """`site` sent its first answer in the phase `step`, or its trainer returned."""

    attempt: int
    site: int
    step: Step


class RequestEnded(Event, frozen=True):
    """An HTTP request of `site`. In `route`, "*" replaces each number and digest of the path."""

    site: int
    node_name: str
    route: str
    seconds: float
    body_seconds: float | None
    """The time after the headers of a streamed response."""
    is_complete: bool


class TransferMeasured(Event, frozen=True):
    """A heartbeat of `site` showed progress in a transfer that `attempt` needs."""

    attempt: int
    site: int
    direction: Literal["download", "upload"]
    bytes_left: int


class FrozenPartReported(Event, frozen=True):
    """The first heartbeat in which an agent of `site` said that it holds the frozen part."""

    site: int


class SiteDropped(Event, frozen=True):
    attempt: int
    site: int


class SiteReturned(Event, frozen=True):
    """A site that had dropped out has connected again."""

    site: int


class BuggyUpdateProduced(Event, frozen=True):
    attempt: int
    site: int


class UploadStarted(Event, frozen=True):
    run: bytes
    site: int
    is_buggy: bool = False


class UploadEnding(Event, frozen=True):
    """The site is about to send its last chunk. The commit can overtake `UploadReceived`."""

    run: bytes
    site: int


class UploadReceived(Event, frozen=True):
    """A node holds the whole upload."""

    run: bytes
    site: int
    upload_digest: bytes


class UploadCommitted(Event, frozen=True):
    run: bytes
    site: int


class SurvivorsProposed(Event, frozen=True):
    """The first member of a process got a request that names `survivors`."""

    run: bytes
    base_version: int
    survivors: frozenset[int]
    base_model_digest: bytes = b""
    """Separates the rounds on one version. A runner that never replaces a base may omit it."""


class SharesRevealed(Event, frozen=True):
    """`site` sent self-mask shares of `survivors`, and mask key shares of other `participants`."""

    run: bytes
    site: int | str
    participants: bytes
    survivors: bytes
    opens_vector: bool = False


class VersionRead(Event, frozen=True):
    site: int | str
    """A reader that is not a site, such as a node's process, has a unique name instead."""
    version: int
    manifest_digest: bytes


class ManifestSeen(Event, frozen=True):
    manifest_digest: bytes
    manifest: Manifest


class BytesTransferred(Event, frozen=True):
    """Payload bytes that `site` spent on `attempt`, its prefetch included."""

    attempt: int
    site: int
    downloaded_bytes: int
    uploaded_bytes: int


class RunFailed(Event, frozen=True):
    """A failure outside P1 to P7, such as a crashed process or a fault that was not injected."""

    message: str


class SiteProfile(msgspec.Struct, frozen=True, array_like=True):
    """The scenario's trainer and link. Rates are mean bytes a second, or None without a limit."""

    site: int
    train_seconds: float
    down_rate: float | None = None
    up_rate: float | None = None


class AttemptPlanned(Event, frozen=True):
    """`is_feasible` says whether the scheduled dropouts and bugs leave enough sites."""

    attempt: int
    sample: tuple[int, ...]
    is_feasible: bool
    run: bytes = b""
    profiles: tuple[SiteProfile, ...] = ()
    window_seconds: float = 0.0
    """The time from the opening to the upload deadline."""
    liveness_timeout_seconds: float = 0.0
    typical_upload_bytes: int = 0
    typical_narrow_upload_bytes: int = 0
    """Both apply only if the attempt ended before the leader planned the uploads."""
    min_organizations: int = 0
    has_frozen_part: bool = False


class AttemptEnded(Event, frozen=True):
    record: AttemptRecord
    deadline: float | None = None
    """The exact deadline on the cluster clock, if the runner has seen the attempt's state."""


class BlobsListed(Event, frozen=True):
    """The digests of the blobs of `attempt` on the disk of `replica`."""

    attempt: int
    replica: str
    digests: frozenset[bytes]


class PublicationObserved(Event, frozen=True):
    """The first sign that `attempt` published. Later listings do not count towards P1."""

    attempt: int


class FaultInjected(Event, frozen=True):
    fault_index: int
    replicas: tuple[str, ...]
    progress: float
    is_degradation: bool = False
    """The replicas count as lost for P6, but may still be part of a majority for P4."""


class FaultEnded(Event, frozen=True):
    fault_index: int


class ChainListed(Event, frozen=True):
    """The manifest digests that the cluster served after the run, from version 0."""

    manifest_digests: tuple[bytes, ...]


class VersionAudited(Event, frozen=True):
    """The certified survivor set of a published version."""

    version: int
    attempt: int
    run: bytes
    survivors: tuple[int, ...]


class BlobLost(Event, frozen=True):
    """After the run, no replica held an intact copy of a blob of `version`."""

    version: int
    digest: bytes


class AccuracyMeasured(Event, frozen=True):
    version: int
    max_abs_error: float
    max_relative_error: float
    """Beyond one unit in the last place, and relative to the tensor's mean update magnitude."""
    drifted_count: int = 0
    """The values that no survivor changed, and that differ from the base."""
    has_wrong_sign: bool = False
    changed_site_count: int = 0
    """The number of survivors that changed any value."""
    accuracy_floor: float | None = None
    """The limit of `max_relative_error` for this version, if it differs from that of the run."""


class UsageSampled(Event, frozen=True):
    """CPU times and transferred bytes are totals since the start."""

    coordinator_cpu_seconds: float
    coordinator_rss_bytes: int
    coordinator_anonymous_bytes: int
    site_cpu_seconds: float
    simulator_cpu_seconds: float
    peer_bytes: int
    bytes_from_sites: int
    bytes_to_sites: int


class ActivitySampled(Event, frozen=True):
    """The processes of one replica, or of sites if `replica` is None."""

    replica: str | None
    cpu_seconds_by_role: dict[str, float]
    """Since the previous sample of the same processes."""
    runnable_thread_count: int
    disk_thread_count: int
    """The threads in uninterruptible sleep."""
    seconds: float = 1.0
    """The time since the previous sample."""


class SitesReady(Event, frozen=True):
    """Every site has connected, and training may start."""


class IdlePeriodEnded(Event, frozen=True):
    """Since `start_time`, every site was connected and no attempt was open."""

    start_time: float


class StorageMeasured(Event, frozen=True):
    """The most that a replica stores of each attempt at the end of the run."""

    sizes_by_attempt: dict[int, int]


_SHARED_EVENT_TYPES = (
    FaultInjected,
    FaultEnded,
    UsageSampled,
    ActivitySampled,
    SitesReady,
    IdlePeriodEnded,
)
"""These describe the whole federation, so they are part of every job's history."""

EventT = TypeVar("EventT", bound=Event)


class History:
    def __init__(self, events: Iterable[Event] = ()) -> None:
        self.events: list[Event] = []
        self._events_by_type: dict[type[Event], list[Any]] = defaultdict(list)
        for event in events:
            self.append_event(event)

    def append_event(self, event: Event) -> None:
        self.events.append(event)
        self._events_by_type[type(event)].append(event)

    def append_version(
        self, manifest: Manifest, manifest_digest: bytes, run: bytes, survivors: Iterable[int]
    ) -> None:
        """Record a version that a client has listed, with the roster indexes of its survivors."""
        self.append_event(ManifestSeen(manifest_digest, manifest))
        attempt = manifest.model.attempt
        self.append_event(VersionAudited(manifest.version, attempt, run, tuple(survivors)))

    def list_events(self, event_type: type[EventT]) -> list[EventT]:
        return self._events_by_type[event_type]

    def select_job(self, job: str) -> "History":
        """Return a copy with the events of `job`. Attempts and versions are numbered by job."""
        return History(
            event
            for event in self.events
            if event.job == job or isinstance(event, _SHARED_EVENT_TYPES)
        )

    def list_records(self) -> list[AttemptRecord]:
        return [event.record for event in self.list_events(AttemptEnded)]

    def get_manifests(self) -> dict[int, Manifest]:
        return {event.manifest.version: event.manifest for event in self.list_events(ManifestSeen)}

    def get_first_read_times(self) -> dict[int, float]:
        times: dict[int, float] = {}
        for read in self.list_events(VersionRead):
            times[read.version] = min(read.time, times.get(read.version, read.time))
        return times
