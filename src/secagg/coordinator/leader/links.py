"""The replica's end of the links: it broadcasts updates and passes site events to the leader."""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Collection
from dataclasses import dataclass, field

from aiohttp import WSMsgType, web

from secagg.configuration import NodeAddress
from secagg.coordinator.follower import Follower
from secagg.coordinator.link_messages import (
    MAX_LINK_MESSAGE_BYTES,
    MAX_MISSED_TICKS,
    EventBatch,
    Hello,
    Hints,
    LeaderUpdate,
    SiteEvent,
)
from secagg.errors import FormatVersionError, UnavailableError
from secagg.logs import warn_once
from secagg.protocol.health import Degradations, HealthReport, NodeSample
from secagg.protocol.wire import decode, decode_message, encode
from secagg.transport.websocket import Watchdog

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class Link:
    hello: Hello
    request: web.Request
    watchdog: Watchdog
    last_received_at: float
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
        self._hints = Hints()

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
        self._epoch, self._hints = epoch, Hints(nodes=self.list_nodes())
        self.closed_links.clear()
        for link in self.links:
            link.events.clear()
            link.watchdog.reset()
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
        if hints != self._hints:
            self._hints = hints
            self._wake_senders()

    def set_verdicts(self, verdicts: Degradations) -> None:
        if verdicts != self._verdicts:
            self._verdicts = verdicts
            self._wake_senders()

    def _wake_senders(self) -> None:
        for link in self.links:
            link.should_send.set()

    def tick(self) -> None:
        self._wake_senders()
        for link in self.links:
            try:
                # Twice the followers' limit: dropping a busy worker would disconnect its sites.
                link.watchdog.tick(2 * MAX_MISSED_TICKS)
            except UnavailableError:
                if link.request.transport is not None:
                    link.request.transport.abort()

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
        link = Link(hello, request, Watchdog(hello.address.name), self._clock.get_time())
        self.links.append(link)
        if certificate := request.get_extra_info("peer_certificate"):
            self.certificates[hello.address.name] = certificate
        self.should_wake_driver.set()
        sender = asyncio.create_task(self._send_updates(link, websocket))
        try:
            while (frame := await websocket.receive()).type is WSMsgType.BINARY:
                link.watchdog.reset()
                link.last_received_at = self._clock.get_time()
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
        hints = verdicts = sent_certificates = None
        state = self._state
        # `_state` of a replica that does not lead dates from the last election.
        new_state = state if self._epoch else self._follower.encoded_state or state
        with contextlib.suppress(ConnectionError):
            while True:
                link.should_send.clear()
                certificates = (self._epoch, dict(self.certificates)) if self._epoch else None
                update = LeaderUpdate(
                    epoch=self._epoch,
                    followed_epoch=self._followed_epoch,
                    time=self._clock.get_time(),
                    state=new_state,
                    hints=None if self._hints is hints else self._hints,
                    verdicts=None if self._verdicts is verdicts else self._verdicts,
                    certificates=None if certificates == sent_certificates else self.certificates,
                )
                sent_certificates = certificates
                state, hints, verdicts = self._state, self._hints, self._verdicts
                await websocket.send_bytes(encode(update))
                await link.should_send.wait()
                new_state = None if self._state is state else self._state
