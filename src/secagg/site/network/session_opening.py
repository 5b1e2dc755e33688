"""Opens a site's control connection. While one node is silent, the others are tried too."""

import asyncio
import contextlib
import secrets
from collections.abc import Callable, Collection, Sequence
from typing import NoReturn
from urllib.parse import urlencode

import aiohttp

from secagg.concurrency import run_until_first_returns, sleep_excluding_stalls
from secagg.errors import UnavailableError
from secagg.protocol.messages import MAX_NODE_MESSAGE_BYTES, Endpoint
from secagg.release import SOFTWARE_VERSION
from secagg.transport.client import NodeClient, translate_network_errors
from secagg.transport.errors import RequestError

Session = tuple[Endpoint, aiohttp.ClientWebSocketResponse]

_FIRST_HEDGE_SECONDS = 0.5
_RECONNECTION_LEAD_FRACTION = 2 / 3
_RESTART_TIMEOUT_FACTOR = 3
_MAX_TIMEOUT_FACTOR = 4


async def close_websocket(websocket: aiohttp.ClientWebSocketResponse, code: int) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(0.2):
            await websocket.close(code=code)


class SessionOpener:
    def __init__(self, client: NodeClient, jobs: Collection[str]) -> None:
        self._client = client
        self._query = {
            "process_id": secrets.randbits(62),
            "software_version": SOFTWARE_VERSION,
            "job": jobs,
        }
        self._unhedged_attempt_count = 0
        """Consecutive attempts that failed before their first hedge."""
        self._timeout_factor = 1
        """Doubles with each timeout, because a busy node may need longer for every handshake."""

    async def _connect(
        self, endpoint: Endpoint, timeout_seconds: float | None = None
    ) -> aiohttp.ClientWebSocketResponse:
        return await self._client.connect_websocket(
            endpoint,
            f"/v1/session?{urlencode(self._query, doseq=True)}",
            timeout_seconds=timeout_seconds,
            max_message_bytes=MAX_NODE_MESSAGE_BYTES,
        )

    async def open_unhedged_session(self, endpoint: Endpoint, reply_seconds: float) -> Session:
        """For a site that still has a session. A failure changes no timeout of `open_session`."""
        return endpoint, await self._connect(endpoint, max(5.0, 3 * reply_seconds))

    async def open_session(
        self,
        endpoints: Sequence[Endpoint],
        reply_seconds: float | None,
        on_silent_hedge: Callable[[Endpoint], None],
        *,
        is_reconnection: bool = False,
    ) -> Session:
        """The first answer wins. `reply_seconds` is None until a node has stated the settings.

        A reconnection is hedged sooner, because a degraded node also ends sessions by a reset.
        """
        first, *others = endpoints
        hedge_seconds = reply_seconds or _FIRST_HEDGE_SECONDS
        timeout_seconds = max(5.0, 3 * reply_seconds) if reply_seconds else 15.0
        lead_seconds = _RECONNECTION_LEAD_FRACTION * hedge_seconds * is_reconnection
        if self._unhedged_attempt_count >= len(endpoints):
            # Every node refused promptly, so all sites will return at once. Hedging against the
            # resulting queue would multiply it.
            hedge_seconds *= _RESTART_TIMEOUT_FACTOR
            timeout_seconds *= _RESTART_TIMEOUT_FACTOR
        timeout_seconds = max(timeout_seconds, 3 * (reply_seconds or 0) * self._timeout_factor)
        self._unhedged_attempt_count += 1
        sessions: list[Session] = []

        async def connect_node(endpoint: Endpoint) -> None:
            websocket = await self._connect(endpoint)
            sessions.append((endpoint, websocket))

        async def connect_later(
            endpoint: Endpoint, delay_seconds: float, lead_seconds: float
        ) -> None:
            while True:
                await sleep_excluding_stalls(delay_seconds - lead_seconds)
                lead_seconds = 0.0
                self._unhedged_attempt_count = 0
                with contextlib.suppress(UnavailableError, RequestError):
                    return await connect_node(endpoint)

        async def raise_on_timeout() -> NoReturn:
            await sleep_excluding_stalls(timeout_seconds)
            self._timeout_factor = min(2 * self._timeout_factor, _MAX_TIMEOUT_FACTOR)
            for index, endpoint in enumerate(others, 1):
                if index * hedge_seconds < timeout_seconds:
                    on_silent_hedge(endpoint)
            with translate_network_errors(first):
                raise TimeoutError

        try:
            await run_until_first_returns(
                connect_node(first),
                *(
                    connect_later(item, index * hedge_seconds, lead_seconds)
                    for index, item in enumerate(others, 1)
                ),
                raise_on_timeout(),
            )
            self._unhedged_attempt_count, self._timeout_factor = 0, 1
            return sessions.pop(0)
        finally:
            for _, unused_websocket in sessions:
                await close_websocket(unused_websocket, aiohttp.WSCloseCode.OK)
