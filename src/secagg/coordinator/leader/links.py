"""The replica's end of the links: it broadcasts updates and passes site events to the leader."""

import asyncio
import contextlib
import logging
import secrets
from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from typing import TypeVar

from aiohttp import WSMsgType, web

from secagg.configuration import NodeAddress
from secagg.coordinator.link_heartbeats import MAX_MISSED_TICKS, LinkHeartbeat, get_interval_ticks
from secagg.coordinator.link_messages import (
    MAX_LINK_MESSAGE_BYTES,
    EventBatch,
    Hello,
    Hints,
    LeaderUpdate,
    SiteEvent,
)
from secagg.coordinator.peers import Peers
from secagg.coordinator.replica_links import ReplicaLinks
from secagg.errors import FormatVersionError
from secagg.logs import warn_once
from secagg.protocol.health import Degradations, HealthReport, NodeSample
from secagg.protocol.messages import Report
from secagg.protocol.placement import NodeWeights
from secagg.protocol.wire import decode, decode_message, encode

logger = logging.getLogger(__name__)

ValueT = TypeVar("ValueT")


@dataclass(eq=False)
class Link:
    hello: Hello
    request: web.Request
    heartbeat: LinkHeartbeat
    health: HealthReport = field(default_factory=HealthReport)
    name: str = field(default_factory=lambda: secrets.token_hex(8))
    should_send: asyncio.Event = field(default_factory=asyncio.Event)
    epoch: int = 0
    """The one that the process follows. Its first batch in an epoch names all of its sites."""
    events: dict[str, list[SiteEvent]] = field(default_factory=dict)
    """By job: those of the current epoch that its driver has not yet taken."""


@dataclass
class DriverInbox:
    """What the hub holds for the driver of one job, besides the events of each link."""

    should_wake: asyncio.Event = field(default_factory=asyncio.Event)
    closed_links: list[Link] = field(default_factory=list)
    batches_reports: bool = False
    """Whether heartbeats wait for the driver's timer. Each step examines the whole sample."""

    def record_events(self, events: Iterable[SiteEvent]) -> None:
        if not (self.batches_reports and all(isinstance(item.message, Report) for item in events)):
            self.should_wake.set()


class LinkHub:
    """Holds the links from all nodes' processes to this replica.

    The `set_*` methods change what the links broadcast, such as each job's released state. While
    this replica leads, the events that arrive go to the jobs' drivers. The other end of each link
    is a `ReplicaLinks`.
    """

    def __init__(self, own_links: ReplicaLinks, only_name: str | None = None) -> None:
        """With `only_name`, other nodes get no link, so they do not count this replica as up."""
        self._only_name = only_name
        self.links: list[Link] = []
        self.inboxes: defaultdict[str, DriverInbox] = defaultdict(DriverInbox)
        self.certificates: dict[str, bytes] = {}
        """Of each node's latest link, open or closed."""
        self.spent_rhos: dict[int, float] = {}
        """Those of `EventBatch.spent_rhos` that the leader's account has not yet taken."""
        self.suspected_names: Collection[str] = ()
        self.weights: NodeWeights = {}
        self._own_links, self._clock = own_links, own_links.clock
        self._verdicts: Degradations = {}
        self._slow_names: frozenset[str] = frozenset()
        self._epoch = self._followed_epoch = 0
        self._states: dict[str, bytes] = {}
        self._hints: dict[str, Hints] = {}
        self._worker_hints: dict[str, Hints] = {}
        """All three are by job."""
        self._silent_names: frozenset[str] = frozenset()
        self._nodes: tuple[NodeAddress, ...] = ()
        self._tick_number = 0
        self.has_unlinked_node = False
        """Whether a node that may accept sites had no link to this replica at its takeover."""
        self._handover_links: list[Link] = []

    def list_nodes(self) -> tuple[NodeAddress, ...]:
        """Return the nodes that have both a core and a worker."""
        cores = {link.hello.address for link in self.links if not link.hello.is_worker}
        workers = {link.hello.address for link in self.links if link.hello.is_worker}
        return tuple(sorted(cores & workers, key=lambda node: node.name))

    def collect_samples(self) -> dict[str, NodeSample]:
        """A process that has fallen silent counts as missing before its link is dropped."""
        samples: dict[str, NodeSample] = {}
        for link in self.links:
            if link.heartbeat.unanswered_tick_count >= MAX_MISSED_TICKS:
                continue
            sample = samples.get(link.hello.address.name, NodeSample())
            samples[link.hello.address.name] = (
                NodeSample(sample.core, [*sample.workers, link.health])
                if link.hello.is_worker
                else NodeSample(link.health, sample.workers)
            )
        return samples

    def set_epoch(self, epoch: int) -> None:
        """0 announces that this replica does not lead."""
        self._epoch = epoch
        self.spent_rhos.clear()
        self._hints.clear()
        self._worker_hints.clear()
        self.inboxes = defaultdict(DriverInbox, {job: DriverInbox() for job in self._states})
        for link in self.links:
            link.events.clear()
            link.heartbeat.unanswered_tick_count = 0
        self._wake_senders()

    def begin_takeover(self, peers: Peers) -> None:
        """A takeover is a handover if the previous leader is unfit, and every node is linked."""
        unlinked_nodes = set(peers.linked_nodes).difference(self.list_nodes())
        self.has_unlinked_node = any(node.name not in peers.degradations for node in unlinked_nodes)
        is_handover = peers.is_unfit_leader(peers.leader_name) and not unlinked_nodes
        self._handover_links = list(self.links) if is_handover else []

    @property
    def is_handover_complete(self) -> bool:
        """Whether every process of a handover has named its sites."""
        links = self._handover_links
        return bool(links) and all(link.epoch == self._epoch for link in links)

    def set_followed_epoch(self, epoch: int) -> None:
        if epoch != self._followed_epoch:
            self._followed_epoch = epoch
            self._wake_senders()

    def set_state(self, job: str, encoded_state: bytes) -> None:
        if encoded_state != self._states.get(job):
            self._states[job] = encoded_state
            self._wake_senders()

    def set_hints(self, job: str, hints: Hints) -> None:
        if hints == self._hints.get(job):
            return
        self._hints[job] = hints
        if (worker_hints := hints.omit_core_fields()) == self._worker_hints.get(job):
            self._wake_senders(link for link in self.links if not link.hello.is_worker)
        else:
            self._worker_hints[job] = worker_hints
            self._wake_senders()

    def set_silent_names(self, names: frozenset[str]) -> None:
        if names != self._silent_names:
            self._silent_names = names
            self._wake_senders(filter(self._is_own_worker, self.links))

    def _is_own_worker(self, link: Link) -> bool:
        return link.hello.is_worker and link.hello.address.name == self._own_links.config.name

    def set_verdicts(self, verdicts: Degradations) -> None:
        if verdicts != self._verdicts:
            self._verdicts = verdicts
            self._wake_senders()

    def set_slow_names(self, names: frozenset[str]) -> None:
        if names != self._slow_names:
            self._slow_names = names
            self._wake_senders()

    def set_weights(self, weights: NodeWeights) -> None:
        if weights != self.weights:
            self.weights = weights
            if self._epoch:
                self._wake_senders()

    def _wake_senders(self, links: Iterable[Link] | None = None) -> None:
        now, tick_seconds = self._clock.get_time(), self._own_links.tick_seconds
        for link in self.links if links is None else links:
            link.heartbeat.record_update(now, tick_seconds)
            link.should_send.set()

    def tick(self) -> None:
        """Drop the links that have timed out, and send the heartbeats that are due."""
        self._tick_number += 1
        for link in self.links:
            link.heartbeat.count_tick()
            if link.heartbeat.has_timed_out and link.request.transport is not None:
                link.request.transport.abort()
        healthy_names = self._list_healthy_replicas()
        core_ticks, worker_ticks = (self._get_interval_ticks(item) for item in (False, True))
        due_links = []
        for link in self.links:
            interval_ticks = core_ticks
            if link.hello.is_worker and link.hello.address.name in healthy_names:
                interval_ticks = worker_ticks
            if link.heartbeat.schedule_update(self._tick_number, interval_ticks):
                due_links.append(link)
        self._wake_senders(due_links)

    def _get_interval_ticks(self, is_worker: bool) -> int:
        """Return the shortest interval that any job needs."""
        states = self._own_links.states.values()
        return min((get_interval_ticks(item, is_worker=is_worker) for item in states), default=1)

    def wake_drivers(self) -> None:
        for inbox in self.inboxes.values():
            inbox.should_wake.set()

    def _announce_nodes(self) -> None:
        if (nodes := self.list_nodes()) != self._nodes:
            self._nodes = nodes
            if self._epoch:
                self._wake_senders()

    def _list_healthy_replicas(self) -> set[str]:
        """Return those whose cores answer in time. An aggregator's core has no hub of its own."""
        names = {
            link.hello.address.name
            for link in self.links
            if not link.hello.is_worker and not link.heartbeat.unanswered_tick_count
        }
        replica_names = (replica.name for replica in self._own_links.config.replicas)
        return names.intersection(replica_names).difference(self.suspected_names)

    async def handle_link(self, request: web.Request) -> web.StreamResponse:
        websocket = web.WebSocketResponse(max_msg_size=MAX_LINK_MESSAGE_BYTES, compress=False)
        await websocket.prepare(request)
        frame = await websocket.receive(timeout=30)
        if frame.type is not WSMsgType.BINARY:
            return websocket
        try:
            hello = decode_message(frame.data, Hello, f"the node at {request.remote}")
        except FormatVersionError as error:
            warn_once(logger, str(error))
            if self._epoch:  # The reply stops that node, which may lead until this release does.
                await websocket.send_bytes(encode(LeaderUpdate()))
            return websocket
        if self._only_name not in (None, hello.address.name):
            return websocket
        link = Link(hello, request, LinkHeartbeat(self._clock.get_time()))
        self._wake_senders([link])
        self.links.append(link)
        if certificate := request.get_extra_info("peer_certificate"):
            self.certificates[hello.address.name] = certificate
        self._announce_nodes()
        self.wake_drivers()
        sender = asyncio.create_task(self._send_updates(link, websocket))
        try:
            while (frame := await websocket.receive()).type is WSMsgType.BINARY:
                link.heartbeat.record_reply(self._clock.get_time(), self._own_links.tick_seconds)
                batch = decode(frame.data, EventBatch)
                link.health = batch.health or link.health
                link.epoch = batch.epoch
                for job, events in batch.events.items() if batch.epoch == self._epoch else ():
                    link.events.setdefault(job, []).extend(events)
                    self.inboxes[job].record_events(events)
                for index, rho in batch.spent_rhos.items() if batch.epoch == self._epoch else ():
                    self.spent_rhos[index] = max(rho, self.spent_rhos.get(index, 0.0))
        finally:
            sender.cancel()
            self.links.remove(link)
            self._announce_nodes()
            for inbox in self.inboxes.values() if self._epoch else ():
                inbox.closed_links.append(link)
            self.wake_drivers()
        return websocket

    async def _send_updates(self, link: Link, websocket: web.WebSocketResponse) -> None:
        verdicts = sent_certificates = sent_nodes = sent_weights = None
        sent_hints: dict[str, Hints] = {}
        # `_states` of a replica that does not lead date from the last election.
        new_states = self._states if self._epoch else self._own_links.encoded_states or self._states
        with contextlib.suppress(ConnectionError):
            while True:
                link.should_send.clear()
                certificates = (self._epoch, dict(self.certificates)) if self._epoch else None
                nodes = (self._epoch, self._nodes) if self._epoch else None
                weights = (self._epoch, self.weights) if self._epoch else None
                hints = self._worker_hints if link.hello.is_worker else self._hints
                update = LeaderUpdate(
                    epoch=self._epoch,
                    followed_epoch=self._followed_epoch,
                    time=self._clock.get_time(),
                    interval_seconds=link.heartbeat.interval_ticks * self._own_links.tick_seconds,
                    silent_names=self._silent_names if self._is_own_worker(link) else None,
                    states=tuple(new_states.values()),
                    hints=_select_changed(hints, sent_hints),
                    nodes=None if nodes in (None, sent_nodes) else self._nodes,
                    weights=None if weights in (None, sent_weights) else self.weights,
                    verdicts=None if self._verdicts is verdicts else self._verdicts,
                    slow_names=self._slow_names,
                    certificates=None if certificates == sent_certificates else self.certificates,
                )
                sent_certificates = certificates
                sent_nodes, sent_weights = nodes, weights
                sent_states = dict(self._states)
                sent_hints = dict(hints)
                verdicts = self._verdicts
                await websocket.send_bytes(encode(update))
                await link.should_send.wait()
                # A process may have ignored the states that it got before this replica led.
                is_new_term = self._epoch not in (0, update.epoch)
                new_states = _select_changed(self._states, {} if is_new_term else sent_states)


def _select_changed(values: dict[str, ValueT], sent: dict[str, ValueT]) -> dict[str, ValueT]:
    return {job: value for job, value in values.items() if value is not sent.get(job)}
