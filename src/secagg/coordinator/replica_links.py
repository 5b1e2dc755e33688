"""A process's links to the replicas, and the newest released state of each job."""

import asyncio
import dataclasses
import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NoReturn

import aiohttp

from secagg.concurrency import (
    Notifier,
    get_aligned_delay,
    get_monotonic_time,
    run_until_first_raises,
    run_until_first_returns,
    sleep_aligned,
)
from secagg.configuration import NodeAddress
from secagg.coordinator.clock import ClusterClock
from secagg.coordinator.health_reporter import HealthReporter
from secagg.coordinator.history_changes import HistoryChangeDetector
from secagg.coordinator.link_heartbeats import MAX_MISSED_TICKS, get_tick_seconds
from secagg.coordinator.link_messages import (
    LINK_PATH,
    MAX_LINK_MESSAGE_BYTES,
    EventBatch,
    Hello,
    Hints,
    LeaderUpdate,
    SiteEvent,
)
from secagg.coordinator.peers import Peers
from secagg.errors import UnavailableError
from secagg.protocol.health import Degradations, Workload, combine_verdicts
from secagg.protocol.messages import Endpoint, Endpoints
from secagg.protocol.rounds.state import ClusterState, FederationState
from secagg.protocol.rounds.view import StateView
from secagg.protocol.settings import Settings
from secagg.protocol.wire import decode, encode
from secagg.release import SOFTWARE_VERSION
from secagg.transport.client import translate_network_errors
from secagg.transport.errors import RequestError
from secagg.transport.websocket import Watchdog

logger = logging.getLogger(__name__)

_RECONNECT_SECONDS = 0.1
_START_UP_SECONDS = 15.0
_MIN_ELECTION_SECONDS = 2.0
_MAX_RECONNECTION_SECONDS = 3.5
"""How long a node keeps its sites without a leader that other replicas still follow."""


@dataclass(eq=False)
class _Link:
    replica: NodeAddress
    websocket: aiohttp.ClientWebSocketResponse
    events: dict[str, list[SiteEvent]] = field(default_factory=dict)
    """By job."""
    spent_rhos: dict[int, float] = field(default_factory=dict)
    should_send: asyncio.Event = field(default_factory=asyncio.Event)
    is_silent: asyncio.Event = field(default_factory=asyncio.Event)
    """Set in a worker when its core's link to the same replica has timed out."""
    interval_seconds: float | None = None
    """`LeaderUpdate.interval_seconds` of the last update."""


class ReplicaLinks:
    """Keeps one process linked to every replica's `LinkHub`, and tracks which of them leads.

    During `run`, `states` holds the newest released state of each job, and `changed` signals every
    update. All jobs share the links, and a `Follower` selects what concerns one job.
    """

    def __init__(self, peers: Peers, *, is_worker: bool, is_isolated: bool = False) -> None:
        """With `is_isolated`, this process links only to its own node's core."""
        self._is_isolated = is_isolated
        self.is_worker = is_worker
        self.federation: FederationState | None = None
        """As the newest state of any job has it."""
        self.states: dict[str, ClusterState] = {}
        """By job, each with the fields of `federation`."""
        self.encoded_states: dict[str, bytes] = {}
        """By job, as that job's latest commit stored it."""
        self.views: dict[str, StateView] = {}
        self.hints: dict[str, Hints] = {}
        self.settings = Settings()
        """Those of the job with the shortest rounds. They set the timeouts that all jobs share."""
        self._workload: Workload | None = None
        """Every message needs it. It is None after a change of its inputs."""
        self.health = HealthReporter()
        self._nodes: tuple[NodeAddress, ...] = ()
        """Those that the leader last listed as linked."""
        self._certificates: dict[str, bytes] = {}
        self.clock = ClusterClock()
        self.epoch = 0
        self.changed = Notifier()
        self.attachment_callbacks: list[Callable[[], None]] = []
        """Called when a leader link is new."""
        self.config = peers.config
        self.silent_names: set[str] = set()
        """The replicas whose links have timed out and not returned. A worker has its core's."""
        self._peers = peers
        self._links: set[_Link] = set()
        self._hello = Hello(peers.config.address, is_worker, SOFTWARE_VERSION)
        self._history_changes = HistoryChangeDetector(peers.majority_size)
        self._leader_link: _Link | None = None
        self._started_at, self._leader_lost_at = get_monotonic_time(), float("-inf")
        self._followed_epochs: dict[str, int] = {}
        """`LeaderUpdate.followed_epoch` of each other replica whose link is alive."""
        self._verdicts_by_replica: dict[str, Degradations] = {}

    @property
    def has_leader(self) -> bool:
        return self._leader_link is not None

    @property
    def degradation(self) -> str | None:
        """Why this node counts as lost.

        One replica's verdict suffices for a worker that hears no leader, because the link that
        lost the leader may also delay the other verdicts.
        """
        sources = [self._peers.degradations]
        if self.is_worker and not self.has_leader:
            sources += self._verdicts_by_replica.values()
        name = self._peers.config.name
        return next((verdicts[name] for verdicts in sources if name in verdicts), None)

    def _select_active_states(self) -> dict[str, ClusterState]:
        """An archived job sets no timeout and causes no load, unless all are archived."""
        items = self.states.items()
        active = {job: state for job, state in items if state.attempt or not state.is_archived}
        return active or self.states

    @property
    def longest_liveness_seconds(self) -> float:
        """For a wait that must outlast the liveness timeout of any job."""
        settings = [state.current_settings for state in self.states.values()] or [Settings()]
        return max(item.liveness_timeout_seconds for item in settings)

    @property
    def view(self) -> StateView | None:
        """A view of any job, preferably one that has loaded the newest roster."""
        roster = self.federation.roster if self.federation else None
        return max(self.views.values(), key=lambda view: view.state.roster == roster, default=None)

    def set_view(self, view: StateView) -> None:
        self.views[view.state.job] = view
        self._workload = None
        self.changed.notify()

    @property
    def workload(self) -> Workload:
        """The sum over all jobs."""
        if self._workload is None:
            self._workload = self._compute_workload()
        return self._workload

    def _compute_workload(self) -> Workload:
        node_count = max(len(self._peers.config.replicas), len(self._peers.linked_nodes))
        workloads = [
            Workload.create(
                state.current_settings,
                model_bytes=state.base_manifest.model.size,
                sample_size=self.views[job].policy.sample_size if job in self.views else 0,
                node_count=node_count,
            )
            for job, state in self._select_active_states().items()
        ] or [Workload.create(Settings(), 0, 0, node_count)]
        return dataclasses.replace(
            min(workloads, key=lambda item: item.round_seconds),
            flow_rate=max(item.flow_rate for item in workloads),
            node_rate=sum(item.node_rate for item in workloads),
        )

    @property
    def tick_seconds(self) -> float:
        return get_tick_seconds(self.settings)

    @property
    def newest_epoch(self) -> int:
        """Of any leader that this process or a linked replica hears."""
        return max(self.epoch, *self._followed_epochs.values(), 0)

    @property
    def reaches_majority(self) -> bool:
        """Whether this process has live links to a majority of replicas, its own included."""
        replica_count = len(self._followed_epochs) + self._peers.config.is_replica
        return replica_count >= self._peers.majority_size

    @property
    def is_ready(self) -> bool:
        """False if this node's sites would be served sooner by another node."""
        if not self.views or self.degradation:
            return False
        # Without a majority, this node can commit no upload, even if it hears a leader.
        if not self.reaches_majority:
            return False
        grace_seconds = self.settings.liveness_timeout_seconds / 2
        if any(self._followed_epochs.values()):
            grace_seconds = min(grace_seconds, _MAX_RECONNECTION_SECONDS)
        else:
            grace_seconds = max(grace_seconds, _MIN_ELECTION_SECONDS)
        return self.has_leader or get_monotonic_time() < self._leader_lost_at + grace_seconds

    async def wait_for_first_leader(self) -> None:
        """Delay a site during start-up: each refusal would cost another TLS handshake."""
        timeout_seconds = self._started_at + _START_UP_SECONDS - get_monotonic_time()
        if timeout_seconds > 0 and not self._is_isolated:
            await self.changed.wait_until(lambda: self.epoch and self.views, timeout_seconds)

    def is_followed_by_majority(self, leader_name: str, epoch: int) -> bool:
        """Whether the leader and the other replicas that still hear it form a majority."""
        names = {name for name, followed in self._followed_epochs.items() if followed >= epoch > 0}
        return bool(names) and len(names | {leader_name}) >= self._peers.majority_size

    def create_endpoints_message(self) -> Endpoints:
        nodes = [node for node in self._nodes if node.name not in self._peers.degradations]
        return Endpoints(
            tuple(node.endpoint for node in nodes),
            self.degradation is not None,
            tuple(self._certificates.get(node.name, b"") for node in nodes),
            self._peers.weights,
        )

    def get_leader_endpoint(self) -> Endpoint:
        if self._leader_link is None:
            raise UnavailableError("no leader is reachable; a majority of replicas must be up")
        return self._peers.get_core_endpoint(self._leader_link.replica)

    def send_event(self, job: str, event: SiteEvent, *, is_urgent: bool = True) -> None:
        """Without a leader the event is dropped."""
        if (link := self._leader_link) is not None:
            if is_urgent:
                link.should_send.set()
            elif not link.events:
                delay_seconds = get_aligned_delay(self.tick_seconds)
                asyncio.get_running_loop().call_later(delay_seconds, link.should_send.set)
            link.events.setdefault(job, []).append(event)

    def send_spent_rho(self, index: int, rho: float) -> None:
        """It leaves with the next batch. Without a leader it is dropped."""
        if (link := self._leader_link) is not None:
            link.spent_rhos[index] = max(rho, link.spent_rhos.get(index, 0.0))

    async def run(self) -> NoReturn:
        config = self._peers.config
        replicas = [config.address] if self._is_isolated else config.replicas
        await run_until_first_raises(
            self._send_health_changes(),
            *(self._keep_link(replica) for replica in replicas),
        )

    async def _send_health_changes(self) -> NoReturn:
        """A new failure, and the start or end of a load, do not wait for the next heartbeat."""
        sent_condition = ("", False)
        while True:
            await sleep_aligned((workload := self.workload).interval_seconds)
            report = self.health.refresh_report(workload.interval_seconds)
            is_loaded = max(report.received_rate, report.sent_rate) >= workload.flow_rate / 2
            if (condition := (report.failure, is_loaded)) != sent_condition:
                sent_condition = condition
                for link in self._links:
                    link.should_send.set()

    async def _keep_link(self, replica: NodeAddress) -> NoReturn:
        failure_count = 0
        while True:
            endpoint = self._peers.get_core_endpoint(replica)
            try:
                websocket = await self._peers.client.connect_websocket(
                    endpoint,
                    LINK_PATH,
                    timeout_seconds=3,
                    max_message_bytes=MAX_LINK_MESSAGE_BYTES,
                    receives_pongs=True,
                )
                failure_count = 0
                with translate_network_errors(endpoint):
                    await self._use_link(_Link(replica, websocket))
            except (UnavailableError, RequestError) as error:
                logger.debug("link failed: %s", error)
            if replica.name != self._peers.config.name:
                self._peers.unreachable_names.add(replica.name)
            failure_count += 1
            await asyncio.sleep(_RECONNECT_SECONDS * (1 if failure_count < 50 else 5))

    async def _use_link(self, link: _Link) -> None:
        watchdog = Watchdog(link.replica.name)

        async def receive_updates() -> None:
            async for frame in link.websocket:
                if frame.type is aiohttp.WSMsgType.PONG:
                    self._peers.distances.record_pong(link.replica.name, frame.data)
                    await self._send_ping(link)
                    continue
                if frame.type is not aiohttp.WSMsgType.BINARY:
                    return
                self._apply_update(link, decode(frame.data, LeaderUpdate))
                watchdog.reset(link.interval_seconds)

        async def watch_heartbeats() -> None:
            try:
                await watchdog.run(lambda: self.tick_seconds, lambda: MAX_MISSED_TICKS)
            except UnavailableError:
                if not self.is_worker:
                    self.silent_names.add(link.replica.name)
                raise

        async def send_batches() -> None:
            await link.websocket.send_bytes(encode(self._hello))
            sent_report = None
            while True:
                await link.should_send.wait()
                link.should_send.clear()
                events, link.events = link.events, {}
                report = self.health.refresh_report(self.workload.interval_seconds)
                spent_rhos, link.spent_rhos = link.spent_rhos, {}
                health = None if report == sent_report else report
                batch = EventBatch(self.epoch, events, health, spent_rhos)
                sent_report = report
                await link.websocket.send_bytes(encode(batch))
                await self._send_ping(link)

        self._links.add(link)
        try:
            await run_until_first_returns(
                receive_updates(), send_batches(), watch_heartbeats(), link.is_silent.wait()
            )
        finally:
            self._links.remove(link)
            self._followed_epochs.pop(link.replica.name, None)
            self._set_verdicts(link.replica.name, {})
            self._peers.set_slow_names(link.replica.name, frozenset())
            self._detach(link)
            await link.websocket.close()

    async def _send_ping(self, link: _Link) -> None:
        """A ping follows another message, so that it wakes no process by itself."""
        name = link.replica.name
        if name != self._peers.config.name and (ping := self._peers.distances.create_ping(name)):
            await link.websocket.ping(ping)

    def _apply_update(self, link: _Link, update: LeaderUpdate) -> None:
        link.should_send.set()
        link.interval_seconds = update.interval_seconds
        self._peers.mark_reachable(link.replica.name)
        if not self.is_worker:
            self.silent_names.discard(link.replica.name)
        elif update.silent_names is not None:
            self._drop_silent_links(update.silent_names)
        if link.replica.name != self._peers.config.name:
            self._followed_epochs[link.replica.name] = update.followed_epoch
            if update.followed_epoch > self.epoch:
                self.changed.notify()
        if update.verdicts is not None:
            self._set_verdicts(link.replica.name, update.verdicts)
        if self._peers.set_slow_names(link.replica.name, update.slow_names):
            self.changed.notify()
        if update.states and self._is_state_source(link, update):
            for encoded_state in update.states:
                self._adopt_state(link, encoded_state)
        if update.epoch == 0 or update.epoch < self.epoch:
            self._detach(link)
            return
        if self.is_worker or link.replica.name != self._peers.config.name:
            self.clock.follow_leader(update.epoch, update.time)
        is_new = link is not self._leader_link or update.epoch != self.epoch
        if is_new:
            self._leader_link, self.epoch, link.events = link, update.epoch, {}
            self._peers.leader_name = link.replica.name
            self.hints = {}
            for callback in self.attachment_callbacks:
                callback()
        self._certificates = update.certificates or self._certificates
        self.hints |= update.hints
        if update.nodes is not None:
            self._nodes = self._peers.linked_nodes = update.nodes
            self._workload = None
        if update.weights is not None:
            self._peers.weights = update.weights
        if is_new or update.hints or update.nodes is not None or update.weights is not None:
            self.changed.notify()

    def _drop_silent_links(self, names: frozenset[str]) -> None:
        """A link with a heartbeat at every tick has the same timeout as the core's, and stays."""
        for link in self._links:
            is_slow = (link.interval_seconds or 0.0) > self.tick_seconds
            if is_slow and link.replica.name in names - self.silent_names:
                link.is_silent.set()
        self.silent_names = set(names)

    def _set_verdicts(self, replica_name: str, verdicts: Degradations) -> None:
        self._verdicts_by_replica[replica_name] = verdicts
        replica_names = [replica.name for replica in self._peers.config.replicas]
        self._peers.degradations = combine_verdicts(self._verdicts_by_replica, replica_names)
        self.changed.notify()

    def _is_state_source(self, link: _Link, update: LeaderUpdate) -> bool:
        """A replica starts from its own ledger or a leader, because another replica may lag."""
        config = self._peers.config
        is_current = update.epoch > 0 or link.replica.name == config.name
        return is_current or bool(self.states) or not config.is_replica

    def _adopt_state(self, link: _Link, encoded_state: bytes) -> None:
        """Every sender passes on only released states, so the latest is always safe to use."""
        state = decode(encoded_state, ClusterState)
        self._history_changes.check_state(link.replica.name, state, self.federation)
        known = self.states.get(state.job)
        if known is not None and state.sequence_number <= known.sequence_number:
            return
        if self.federation is None or state.sequence_number > self.federation.sequence_number:
            self.federation = state
        self.encoded_states[state.job] = encoded_state
        self.states[state.job] = state
        for job, item in list(self.states.items()):
            self.states[job] = item.adopt_federation(self.federation)
        settings = (item.current_settings for item in self._select_active_states().values())
        self.settings = min(settings, key=lambda item: item.round_seconds)
        self._workload = None
        self.changed.notify()

    def _detach(self, link: _Link) -> None:
        if link is self._leader_link:
            self._leader_link = self._peers.leader_name = None
            self._leader_lost_at = get_monotonic_time()
            # Until a new leader says otherwise, the lost one is the last peer worth asking.
            self._peers.linked_nodes = [
                node for node in self._peers.linked_nodes if node.name != link.replica.name
            ]
            self._workload = None
            self.changed.notify()
