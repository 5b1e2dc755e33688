"""The transport between supervisors: one request and one reply over mutual TLS."""

import asyncio
import contextlib
import copy
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping
from typing import Any, TypeVar, cast

import aiohttp
from aiohttp import web

from secagg.cluster.peer_messages import (
    AnyRequest,
    EntriesRequest,
    RelayRequest,
    Report,
    Request,
    SummaryRequest,
)
from secagg.cluster.rebuild_rules import LedgerSummary
from secagg.configuration import NodeConfig, format_url
from secagg.connection_pool import LifoConnector
from secagg.errors import ConfigurationError, ProtocolError, SecaggError, UnavailableError
from secagg.protocol.wire import decode_message, encode
from secagg.storage.ledger.entry import Entry, EntryId, decode_entry
from secagg.storage.ledger.index import MissingEntryError
from secagg.transport.bounded_server import serve_bounded
from secagg.transport.listeners import create_listener

REPORT_TIMEOUT_SECONDS = 1.0
SUMMARY_TIMEOUT_SECONDS = 3.0
CONNECTION_TIMEOUT_SECONDS = 5.0
"""A late request continues for this long, so that the next one finds its connection open."""
DISK_TIMEOUT_SECONDS = 120.0
"""For a request that reads or copies a whole ledger."""
_ENTRY_TIMEOUT_SECONDS = 200e-6
"""Twice the time to verify an entry, and ten times its share of a summary without that."""
_PAGE_TIMEOUT_SECONDS = 30.0
_MAX_REQUEST_BYTES = 4 * 2**20
_PATH = "/v2/supervisor"

ReplyT = TypeVar("ReplyT")


class RefusalError(UnavailableError):
    """A supervisor has answered that it cannot serve a request."""


def extend_timeout(timeout_seconds: float, reports: Mapping[str, Report]) -> float:
    """Add the time to read the longest ledger of `reports`."""
    entry_count = max((report.entry_count for report in reports.values()), default=0)
    return timeout_seconds + entry_count * _ENTRY_TIMEOUT_SECONDS


@contextlib.asynccontextmanager
async def serve_peers(
    config: NodeConfig,
    ssl_context: ssl.SSLContext,
    handle_request: Callable[[Any], Awaitable[object]],
    request_type: Any = AnyRequest,
) -> AsyncIterator[None]:
    async def send_reply(request: web.Request) -> web.Response:
        try:
            message = decode_message(await request.read(), request_type, "the other replica")
            return web.Response(body=encode(await handle_request(message)))
        except (SecaggError, OSError) as error:
            return web.Response(status=web.HTTPConflict.status_code, text=str(error))

    application = web.Application(client_max_size=_MAX_REQUEST_BYTES)
    application.router.add_post(_PATH, send_reply)
    runner = web.AppRunner(
        application, access_log=None, shutdown_timeout=0.1, handler_cancellation=True
    )
    await runner.setup()
    try:
        port = config.listen_ports.supervisor
        try:
            listener = create_listener(config.listen_host, port, reuse_port=False)
        except OSError as error:
            raise ConfigurationError(
                f"cannot listen on supervisor port {config.listen_host}:{port}: {error.strerror}"
            ) from None
        async with serve_bounded(listener, cast(web.Server, runner.server), ssl_context):
            yield
    finally:
        await runner.cleanup()


class PeerClient:
    """Reaches the other replicas. It ignores this replica's own name among its arguments."""

    def __init__(self, config: NodeConfig, ssl_context: ssl.SSLContext) -> None:
        self._peers = {peer.name: peer for peer in config.replicas if peer.name != config.name}
        self._session = aiohttp.ClientSession(connector=LifoConnector(ssl=ssl_context))
        self._requests: set[asyncio.Task[None]] = set()
        self.relay_names: Mapping[str, str] = {}
        """By target: the replica that forwards the requests."""

    def create_relayed_client(self, relay_names: Mapping[str, str]) -> "PeerClient":
        """The result shares this client's connections, and must not be closed."""
        client = copy.copy(self)
        client.relay_names = relay_names
        return client

    async def forward_request(self, relay: RelayRequest) -> object:
        if (name := relay.target_name) not in self._peers:
            raise UnavailableError(f"target_name={name} is none of its peers")
        return await self.send_request(name, relay.request, object, relay.timeout_seconds)

    async def send_request(
        self, name: str, request: Request, reply_type: type[ReplyT], timeout_seconds: float
    ) -> ReplyT:
        """Raise `RefusalError` if the peer refuses, and else `UnavailableError` for a failure."""
        if name in self.relay_names:
            request = RelayRequest(name, cast(Any, request), timeout_seconds)
        peer = self._peers[self.relay_names.get(name, name)]
        url = f"{format_url(peer.host, peer.ports.supervisor)}{_PATH}"
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._session.post(url, data=encode(request)) as response,
            ):
                body = await response.read()
            if response.status == web.HTTPConflict.status_code:
                raise RefusalError(f"{name}: {body.decode(errors='replace')}")
            if response.status == web.HTTPNotFound.status_code:
                raise RefusalError(f"{name} runs an earlier release")
            response.raise_for_status()
            return decode_message(body, reply_type, name)
        except (aiohttp.ClientError, OSError, ProtocolError) as error:
            cause = str(error) or f"no reply within {timeout_seconds:g} s"
            raise UnavailableError(f"{name} is unreachable: {cause}") from None

    async def request_all(
        self,
        names: Collection[str],
        request: Request,
        reply_type: type[ReplyT],
        timeout_seconds: float,
    ) -> dict[str, ReplyT]:
        """Return the replies that arrive within `timeout_seconds`."""
        replies: dict[str, ReplyT] = {}

        async def request_one(name: str) -> None:
            timeout = max(timeout_seconds, CONNECTION_TIMEOUT_SECONDS)
            with contextlib.suppress(UnavailableError):
                replies[name] = await self.send_request(name, request, reply_type, timeout)

        requests = [asyncio.create_task(request_one(name)) for name in self._peers if name in names]
        for task in requests:
            self._requests.add(task)
            task.add_done_callback(self._requests.discard)
        if requests:
            await asyncio.wait(requests, timeout=timeout_seconds)
        return dict(replies)

    async def fetch_summaries(
        self, names: Collection[str], timeout_seconds: float = SUMMARY_TIMEOUT_SECONDS
    ) -> dict[str, LedgerSummary]:
        return await self.request_all(names, SummaryRequest(), LedgerSummary, timeout_seconds)

    async def fetch_page(self, name: str, request: EntriesRequest) -> list[Entry]:
        page = await self.send_request(name, request, list[bytes], _PAGE_TIMEOUT_SECONDS)
        return [decode_entry(data) for data in page]

    async def fetch_chain_page(self, names: Iterable[str], entry_id: EntryId) -> list[Entry]:
        """Return the entry and some of its chain, newest first, from the first peer that has it.

        Raise `MissingEntryError` only if every peer has answered that it lacks the entry.
        """
        failure: UnavailableError = MissingEntryError(entry_id)
        for name in filter(self._peers.__contains__, names):
            try:
                page = await self.fetch_page(name, EntriesRequest(entry_id))
            except UnavailableError as error:
                failure = error
                continue
            if page and page[0].id == entry_id:
                return page
        raise failure

    async def close(self) -> None:
        for request in self._requests:
            request.cancel()
        await asyncio.gather(*self._requests, return_exceptions=True)
        await self._session.close()
