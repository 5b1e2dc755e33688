"""The node of one job's transfer: that of the site's session, unless a node redirects it.

The session stays where it is, so a redirect affects neither other jobs nor the site's lease. Each
request names the nodes that the site avoids: those that it cannot reach, and the one that has just
redirected it. No node redirects it to these, so a site with a single route keeps its node.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from typing import Any, NoReturn, TypeVar

from secagg.concurrency import get_monotonic_time, run_until_first_returns
from secagg.errors import UnavailableError
from secagg.protocol.messages import Endpoint
from secagg.protocol.settings import Settings
from secagg.site.network.job_connection import JobConnection
from secagg.transport.errors import ErrorCode, RedirectError, RequestError, RequestTimeoutError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_MAX_FAILURE_COUNT = 3
_RETRY_SECONDS = 0.05
_MIN_CONNECT_SECONDS = 2.0
_SLOW_NODE_TIMEOUT_COUNT = 4
_UNREACHABLE_ROUND_COUNT = 2


class TransferRoute:
    def __init__(self, connection: JobConnection, unreachable_until: dict[str, float]) -> None:
        """All transfers of a site share `unreachable_until`, which holds monotonic times."""
        self._connection, self._unreachable_until = connection, unreachable_until
        self._target: Endpoint | None = None
        self._avoided_until: dict[str, float] = {}
        self._endpoint_name = ""
        """Of the latest request."""

    @property
    def _settings(self) -> Settings:
        status = self._connection.status
        return Settings(round_seconds=status.round_seconds) if status else Settings()

    def reset(self) -> None:
        """The next transfer starts at the session's node."""
        self._target = None
        self._avoided_until.clear()

    def get_parameters(self) -> dict[str, str]:
        """Return the query parameters of a request that a node may redirect."""
        items = (*self._avoided_until.items(), *self._unreachable_until.items())
        names = {name for name, until in items if get_monotonic_time() < until}
        return {"avoid": ",".join(sorted(names))}

    @property
    def is_redirected(self) -> bool:
        return self._target is not None

    def leave_node(self) -> None:
        """Return to the session's node, or move the session if the transfer is there."""
        if self._target is None:
            self._avoid_slow_node(self._endpoint_name)
            return self._connection.move_to_next_node()
        self._avoid_node(self._target.name, self._settings.round_seconds)
        self._target = None

    def _avoid_slow_node(self, name: str) -> None:
        """The next node also learns from this not to wait long for that node's prefix."""
        self._avoid_node(name, _SLOW_NODE_TIMEOUT_COUNT * self._settings.liveness_timeout_seconds)

    def _avoid_node(self, name: str, seconds: float) -> None:
        self._avoided_until[name] = get_monotonic_time() + seconds

    async def call(self, operation: Callable[[Endpoint], Coroutine[Any, Any, ResultT]]) -> ResultT:
        """Like `JobConnection.call`, but follow redirects."""

        def run_operation(endpoint: Endpoint) -> Coroutine[Any, Any, ResultT]:
            self._endpoint_name = endpoint.name
            return operation(endpoint)

        failure_times: list[float] = []
        while True:
            target = self._target
            try:
                if target is None:
                    return await self._connection.call(run_operation)
                return await run_until_first_returns(
                    run_operation(target), self._raise_when_omitted(target.name)
                )
            except RedirectError as error:
                await self._follow_redirect(error.node_name)
            except (UnavailableError, RequestError) as error:
                is_refused = (
                    isinstance(error, RequestError) and error.code is not ErrorCode.NOT_FOUND
                )
                if target is None or is_refused:
                    raise
                logger.debug("redirected request failed: %s", error)
                # Failures far apart are link resets, which another node would not cure.
                now, seconds = get_monotonic_time(), 2 * self._settings.heartbeat_seconds
                failure_times = [*(item for item in failure_times if now < item + seconds), now]
                is_timeout = isinstance(error, RequestTimeoutError)
                if self._target == target and (
                    is_timeout or len(failure_times) > _MAX_FAILURE_COUNT
                ):
                    self.leave_node()
                await asyncio.sleep(_RETRY_SECONDS * len(failure_times))

    async def _raise_when_omitted(self, name: str) -> NoReturn:
        """The site has no heartbeats with that node, but the cluster has."""
        connection = self._connection
        await connection.changed.wait_until(lambda: connection.find_announced_node(name) is None)
        self._target = None
        raise UnavailableError(f"{name} is no longer among the healthy nodes")

    async def _follow_redirect(self, name: str) -> None:
        """The transfer stays with its node unless the other one answers promptly."""
        settings, source_name = self._settings, self._endpoint_name
        if (target := self._connection.find_announced_node(name)) is None:
            return self._avoid_node(name, settings.liveness_timeout_seconds)
        try:
            async with asyncio.timeout(max(_MIN_CONNECT_SECONDS, 2 * settings.heartbeat_seconds)):
                await self._connection.client.request(target, "GET", "/v1/head")
        except (TimeoutError, UnavailableError, RequestError) as error:
            logger.info("cannot follow the redirect from %s to %s: %r", source_name, name, error)
            seconds = _UNREACHABLE_ROUND_COUNT * settings.round_seconds
            self._unreachable_until[name] = get_monotonic_time() + seconds
            return None
        self._avoid_slow_node(source_name)
        self._target = target
        return None
