"""A client of one etcd member's JSON gateway.

A request that a follower forwards to a dead leader hangs for etcd's whole request timeout (10 s),
although a new leader exists within a second. `call_with_resend` therefore sends another copy as
soon as the member reports a new Raft term. It does not cancel the earlier copies, so a request
that is merely waiting for a slow fsync still completes.
"""

import asyncio
import contextlib
import re
import ssl
from collections.abc import Mapping
from typing import Any

import aiohttp
import msgspec

from secagg.connection_pool import LifoConnector
from secagg.errors import UnavailableError

REQUEST_TIMEOUT_SECONDS = 30.0
RETRY_PERIOD_SECONDS = 5.0
"""`call_with_resend` sends no further copy after an error this long after the first copy."""
TERM_POLL_SECONDS = 0.05
RESEND_INTERVAL_SECONDS = 2.0
"""The first interval between copies within one term, for lost messages. It doubles each time."""

_TRANSIENT_GRPC_CODES = {2, 4, 14}  # Unknown (a dropped proposal), DeadlineExceeded, Unavailable

Reply = dict[str, Any]
"""Fields with a default value are absent, 64-bit integers are strings, and bytes are base64."""


class EtcdError(UnavailableError):
    """etcd answered with an error."""

    def __init__(self, message: str, grpc_code: int) -> None:
        super().__init__(message)
        self.grpc_code = grpc_code


class MemberStatus(msgspec.Struct, frozen=True, rename="camel"):
    version: str = ""
    leader: int = 0
    raft_term: int = 0
    errors: tuple[str, ...] = ()
    header: dict[str, int] = {}

    @property
    def member_id(self) -> int:
        return self.header["member_id"]

    @property
    def cluster_id(self) -> int:
        return self.header.get("cluster_id", 0)

    @property
    def revision(self) -> int:
        return self.header["revision"]


class EtcdGateway:
    """Sends requests to one etcd member as JSON over HTTP.

    `call_method` sends a request once. `call_with_resend` survives a change of etcd's leader, but
    needs a request that is safe to apply twice. Call `close` at the end.
    """

    def __init__(self, endpoint_url: str, ssl_context: ssl.SSLContext) -> None:
        self._endpoint_url = endpoint_url
        self._ssl_context = ssl_context
        self._session: aiohttp.ClientSession | None = None
        self._raft_term = 0

    async def call_method(
        self,
        method: str,
        request: Mapping[str, Any],
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    ) -> Reply:
        """Send `request` once to `/v3/<method>`. Values of type `bytes` are encoded as base64."""
        return await self._send_request(
            f"v3/{method}", msgspec.json.encode(request), timeout_seconds
        )

    async def get_cluster_version(self) -> tuple[int, int] | None:
        """Return the minor version that the members have agreed on, or None before they have."""
        reply = await self._send_request("version", None, REQUEST_TIMEOUT_SECONDS)
        match = re.match(r"(\d+)\.(\d+)", reply.get("etcdcluster", ""))
        return (int(match[1]), int(match[2])) if match else None

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            connector = LifoConnector(ssl=self._ssl_context, limit=0)
            timeout = aiohttp.ClientTimeout(total=None)  # The default would cap `timeout_seconds`.
            self._session = aiohttp.ClientSession(connector=connector, timeout=timeout)
        return self._session

    async def _send_request(self, path: str, body: bytes | None, timeout_seconds: float) -> Reply:
        url, session = f"{self._endpoint_url}/{path}", self._get_session()
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                session.request("POST" if body else "GET", url, data=body) as response,
            ):
                reply = msgspec.json.decode(await response.read(), type=Reply)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            reason = str(error) or f"no reply within {timeout_seconds} s"
            raise UnavailableError(f"etcd request {url} failed: {reason}") from error
        if response.status != 200:
            raise EtcdError(
                f"etcd request {url} failed: {reply.get('message')}", reply.get("code", 0)
            )
        self._raft_term = max(self._raft_term, int(reply.get("header", {}).get("raft_term", 0)))
        return reply

    async def get_status(self, timeout_seconds: float = 1.0) -> MemberStatus:
        """Return the member's local status, which needs no quorum."""
        reply = await self.call_method("maintenance/status", {}, timeout_seconds)
        return msgspec.convert(reply, MemberStatus, strict=False)

    async def call_with_resend(self, method: str, request: Mapping[str, Any]) -> Reply:
        """Return the first reply to any copy of `request`, which must be safe to apply twice."""
        loop = asyncio.get_running_loop()
        retry_deadline = loop.time() + RETRY_PERIOD_SECONDS
        resend_interval = RESEND_INTERVAL_SECONDS
        copies: list[asyncio.Task[Reply]] = []
        trigger: asyncio.Task[None] | None = None
        try:
            while True:
                if trigger is None or (trigger.done() and loop.time() < retry_deadline):
                    copies.append(asyncio.create_task(self.call_method(method, request)))
                    trigger = asyncio.create_task(
                        self._wait_for_new_term(self._raft_term, resend_interval)
                    )
                    resend_interval *= 2
                await asyncio.wait(
                    [task for task in (*copies, trigger) if not task.done()],
                    return_when=asyncio.FIRST_COMPLETED,
                )
                if any(copy.done() and not copy.exception() for copy in copies):
                    return await _select_reply(copies)
                if all(copy.done() for copy in copies):
                    error = copies[-1].exception()
                    if not _is_transient(error) or loop.time() >= retry_deadline:
                        return copies[-1].result()
                    trigger.cancel()
                    trigger = None
                    await asyncio.sleep(TERM_POLL_SECONDS)
        finally:
            for task in (*copies, trigger):
                if task is not None and not task.cancel() and not task.cancelled():
                    task.exception()  # Marks the exception as retrieved.

    async def _wait_for_new_term(self, raft_term: int, timeout_seconds: float) -> None:
        """Return once a term above `raft_term` has a leader, or after `timeout_seconds`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await asyncio.sleep(4 * TERM_POLL_SECONDS)
                while True:
                    with contextlib.suppress(UnavailableError):
                        status = await self.get_status()
                        if status.leader and status.raft_term > raft_term > 0:
                            self._raft_term = max(self._raft_term, status.raft_term)
                            return
                        raft_term = raft_term or status.raft_term
                    await asyncio.sleep(TERM_POLL_SECONDS)

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()
            self._session = None


def _is_transient(error: BaseException | None) -> bool:
    return isinstance(error, EtcdError) and error.grpc_code in _TRANSIENT_GRPC_CODES


async def _select_reply(copies: list[asyncio.Task[Reply]]) -> Reply:
    """Prefer the copy of a transaction that succeeded to a copy that then conflicted with it."""

    def get_best_reply() -> Reply:
        replies = [copy.result() for copy in copies if copy.done() and not copy.exception()]
        return max(replies, key=lambda reply: reply.get("succeeded", False))

    reply = get_best_reply()
    is_conflict = reply.keys() == {"header"}
    if is_conflict and len(copies) > 1:
        await asyncio.wait(copies, timeout=TERM_POLL_SECONDS)
    return get_best_reply()
