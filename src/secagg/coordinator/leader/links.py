"""The replica's end of the links: it broadcasts updates and passes site events to the leader."""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from aiohttp import WSMsgType, web

from secagg.configuration import NodeAddress
from secagg.coordinator.follower import Follower
from secagg.coordinator.link_heartbeats import LinkHeartbeat, get_interval_ticks
from secagg.coordinator.link_messages import (
    MAX_LINK_MESSAGE_BYTES,
    EventBatch,
    Hello,
    Hints,
    LeaderUpdate,
    SiteEvent,
)
from secagg.errors import FormatVersionError
from secagg.logs import warn_once
from secagg.protocol.health import Degradations, HealthReport, NodeSample
from secagg.protocol.wire import decode, decode_message, encode

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class Link:
    hello: Hello
    request: web.Request
    heartbeat: LinkHeartbeat
    health: HealthReport = field(default_factory=HealthReport)
    name: str = field(default_factory=lambda: secrets.token_hex(8))
    should_send: asyncio.Event = field(default_factory=asyncio.Event)
    events: list[SiteEvent] = field(default_factory=list)
    """Received in the current epoch, and not yet taken by the driver."""


class LinkHub:
    def __init__(self, follower: Follower, only_name: str | None = None) -> None:
        """With `only_name`, other nodes get no link, so they do not count this replica as up."""
        self._only_name = only_name
        self.links: list[Link] = []
        self.closed_links: list[Link] = []
        self.certificates: dict[str, bytes] = {}
        """Of each node's latest link, open or closed."""
        self.should_wake_driver = asyncio.Event()
        self.suspected_names: Collection[str] = ()
        self._follower, self._clock = follower, follower.clock
        self._verdicts: Degradations = {}
        self._epoch = self._followed_epoch = 0
        self._state: bytes | None = None
        self._hints = self._worker_hints = Hints()
        self._silent_names: frozenset[str] = frozenset()
        self._tick_number = 0

    def list_nodes(self) -> tuple[NodeAddress, ...]:
        """Return the nodes that have both a core and a worker."""
        cores = {link.hello.address for link in self.links if not link.hello.is_worker}
        workers = {link.hello.address for link in self.links if link.hello.is_worker}
        return tuple(sorted(cores & workers, key=lambda node: node.name))

    def collect_samples(self) -> dict[str, NodeSample]:
        samples: dict[str, NodeSample] = {}
        for link in self.links:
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
        self._hints = self._worker_hints = Hints(nodes=self.list_nodes())
        self.closed_links.clear()
        for link in self.links:
            link.events.clear()
            link.heartbeat.unanswered_tick_count = 0
        self._wake_senders()

    def set_followed_epoch(self, epoch: int) -> None:
        if epoch != self._followed_epoch:
            self._followed_epoch = epoch
            self._wake_senders()

    def set_state(self, encoded_state: bytes) -> None:
        if encoded_state != self._state:
            self._state = encoded_state
            self._wake_senders()

    def set_hints(self, hints: Hints) -> None:
        if hints == self._hints:
            return
        self._hints = hints
        if (worker_hints := hints.omit_core_fields()) == self._worker_hints:
            self._wake_senders(link for link in self.links if not link.hello.is_worker)
        else:
            self._worker_hints = worker_hints
            self._wake_senders()

    def set_silent_names(self, names: frozenset[str]) -> None:
        if names != self._silent_names:
            self._silent_names = names
            self._wake_senders(filter(self._is_own_worker, self.links))

    def _is_own_worker(self, link: Link) -> bool:
        return link.hello.is_worker and link.hello.address.name == self._follower.config.name

    def set_verdicts(self, verdicts: Degradations) -> None:
        if verdicts != self._verdicts:
            self._verdicts = verdicts
            self._wake_senders()

    def _wake_senders(self, links: Iterable[Link] | None = None) -> None:
        now, tick_seconds = self._clock.get_time(), self._follower.tick_seconds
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
        state, healthy_names = self._follower.state, self._list_healthy_replicas()
        core_ticks = get_interval_ticks(state, is_worker=False)
        worker_ticks = get_interval_ticks(state, is_worker=True)
        due_links = []
        for link in self.links:
            interval_ticks = core_ticks
            if link.hello.is_worker and link.hello.address.name in healthy_names:
                interval_ticks = worker_ticks
            if link.heartbeat.schedule_update(self._tick_number, interval_ticks):
                due_links.append(link)
        self._wake_senders(due_links)

    def _list_healthy_replicas(self) -> set[str]:
        """Return those whose cores answer in time. An aggregator's core has no hub of its own."""
        names = {
            link.hello.address.name
            for link in self.links
            if not link.hello.is_worker and not link.heartbeat.unanswered_tick_count
        }
        replica_names = (replica.name for replica in self._follower.config.replicas)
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
        self.should_wake_driver.set()
        sender = asyncio.create_task(self._send_updates(link, websocket))
        try:
            while (frame := await websocket.receive()).type is WSMsgType.BINARY:
                link.heartbeat.record_reply(self._clock.get_time(), self._follower.tick_seconds)
                batch = decode(frame.data, EventBatch)
                link.health = batch.health or link.health
                if batch.events and batch.epoch == self._epoch:
                    link.events += batch.events
                    self.should_wake_driver.set()
        finally:
            sender.cancel()
            self.links.remove(link)
            if self._epoch:
                self.closed_links.append(link)
                self.should_wake_driver.set()
        return websocket

    async def _send_updates(self, link: Link, websocket: web.WebSocketResponse) -> None:
        sent_hints = verdicts = sent_certificates = None
        state = self._state
        # `_state` of a replica that does not lead dates from the last election.
        new_state = state if self._epoch else self._follower.encoded_state or state
        with contextlib.suppress(ConnectionError):
            while True:
                link.should_send.clear()
                certificates = (self._epoch, dict(self.certificates)) if self._epoch else None
                hints = self._worker_hints if link.hello.is_worker else self._hints
                update = LeaderUpdate(
                    epoch=self._epoch,
                    followed_epoch=self._followed_epoch,
                    time=self._clock.get_time(),
                    interval_seconds=link.heartbeat.interval_ticks * self._follower.tick_seconds,
                    silent_names=self._silent_names if self._is_own_worker(link) else None,
                    state=new_state,
                    hints=None if hints is sent_hints else hints,
                    verdicts=None if self._verdicts is verdicts else self._verdicts,
                    certificates=None if certificates == sent_certificates else self.certificates,
                )
                sent_certificates = certificates
                state, sent_hints, verdicts = self._state, hints, self._verdicts
                await websocket.send_bytes(encode(update))
                await link.should_send.wait()
                new_state = None if self._state is state else self._state
