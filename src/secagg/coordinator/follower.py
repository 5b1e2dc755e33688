"""A process's view of one job: its newest released state, with the blobs that the state names."""

from collections.abc import Callable
from typing import NoReturn

from secagg.concurrency import (
    get_monotonic_time,
    repeat_forever,
    run_until_first_raises,
    run_until_first_returns,
    sleep_aligned,
)
from secagg.coordinator.link_messages import Hints, SiteEvent
from secagg.coordinator.replica_links import ReplicaLinks
from secagg.coordinator.replication import BlobReplicator
from secagg.errors import UnavailableError
from secagg.protocol.health import Workload
from secagg.protocol.messages import Endpoint
from secagg.protocol.rounds.presence import Departure
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.view import StateView
from secagg.protocol.settings import Settings

_RETRY_SECONDS = 0.1
_NO_HINTS = Hints()


def _may_be_pruned(state: ClusterState, newest: ClusterState | None) -> bool:
    """Whether `state` names blobs of an attempt that has ended in `newest`."""
    if state.attempt is None or state.attempt.run.key_table is None or newest is None:
        return False
    return newest.attempt is None or newest.attempt.number != state.attempt.number


class Follower:
    """Gives one process the newest released state of one job, and sends events to the leader.

    `run` loads the blobs that each new state names, and then replaces `view`. Each job loads its
    own views, so a blob that one job lacks delays no other.
    """

    def __init__(self, links: ReplicaLinks, job: str, blobs: BlobReplicator) -> None:
        self.links = links
        self.job = job
        self.changed = links.changed
        self.clock = links.clock
        self.health = links.health
        self.on_attached: Callable[[], None] = lambda: None
        """Called when a leader link is new. The leader then knows nothing of this process."""
        self._blobs = blobs
        self._final_departures: dict[int, tuple[float, SiteEvent]] = {}
        """Of the sites that were killed or stopped, with the time, by roster index."""
        links.attachment_callbacks.append(self._resend_events)

    @property
    def state(self) -> ClusterState | None:
        """May be newer than `view`, whose blobs take time to fetch."""
        return self.links.states.get(self.job)

    @property
    def view(self) -> StateView | None:
        return self.links.views.get(self.job)

    @property
    def hints(self) -> Hints:
        return self.links.hints.get(self.job, _NO_HINTS)

    @property
    def has_leader(self) -> bool:
        return self.links.has_leader

    @property
    def epoch(self) -> int:
        return self.links.epoch

    @property
    def workload(self) -> Workload:
        return self.links.workload

    def get_leader_endpoint(self) -> Endpoint:
        return self.links.get_leader_endpoint()

    def get_loaded_state(self) -> ClusterState:
        """Return the state of `view`, whose blobs are loaded."""
        if (view := self.view) is None:
            raise UnavailableError("this node has no state yet")
        return view.state

    def send_event(self, event: SiteEvent, *, is_urgent: bool = True) -> None:
        """Without a leader the event is dropped; `on_attached` makes up for that."""
        if event.departure in (Departure.CLOSED, Departure.STOPPED):
            self._final_departures[event.index] = (get_monotonic_time(), event)
        elif event.processes:
            self._final_departures.pop(event.index, None)
        self.links.send_event(self.job, event, is_urgent=is_urgent)

    def _resend_events(self) -> None:
        """A new leader awaits each site that it has never seen, for as long as a failover takes.

        The previous leader's hints name the older departures, which only it knows to be current.
        """
        settings = self.state.current_settings if self.state else Settings()
        for departed_at, event in self._final_departures.values():
            if get_monotonic_time() < departed_at + 2 * settings.liveness_timeout_seconds:
                self.links.send_event(self.job, SiteEvent(event.index))
                self.links.send_event(self.job, event)
        self.on_attached()

    async def run(self) -> NoReturn:
        await run_until_first_raises(
            repeat_forever(self._load_next_view, 0.0),
            *([self._report_stale_view()] if self.links.is_worker else []),
        )

    async def _report_stale_view(self) -> NoReturn:
        """A worker's sites learn of a phase only once it has loaded that phase's tables."""
        stale_seconds = 0.0
        while True:
            view, workload = self.view, self.links.workload
            is_stale = view is not None and view.state is not self.state
            await sleep_aligned(workload.interval_seconds)
            is_stale &= view is self.view
            stale_seconds = stale_seconds + workload.interval_seconds if is_stale else 0.0
            if stale_seconds >= workload.stall_seconds:
                self.health.report_failure("it cannot load the blobs of the cluster state")

    async def _load_next_view(self) -> None:
        await self.changed.wait_until(
            lambda: self.state and self.state is not (self.view.state if self.view else None)
        )
        if (state := self.state) is None:
            return

        async def load_view() -> None:
            self.links.set_view(await self._blobs.load_view(state, self.view))

        try:
            # A request for a pruned blob could wait for a dead replica longer than an attempt.
            await run_until_first_returns(
                load_view(), self.changed.wait_until(lambda: _may_be_pruned(state, self.state))
            )
        except UnavailableError as error:
            await self.changed.wait(_RETRY_SECONDS)
            raise UnavailableError(f"cannot load the cluster state: {error}") from None
