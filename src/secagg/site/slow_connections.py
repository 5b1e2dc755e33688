"""Ends a transfer whose connection is far slower than its link, so that it resumes on another."""

from collections.abc import Coroutine
from typing import Any, NoReturn

from secagg.concurrency import run_until_first_returns, sleep_excluding_stalls
from secagg.errors import UnavailableError
from secagg.protocol.rounds.pacing import get_transfer_seconds
from secagg.site.connection import Connection
from secagg.site.rates import RateMeter

# A connection is replaced after this multiple of the expected time, and after both minimums.
_TIMEOUT_FACTOR = 2
_MIN_TIMEOUT_SECONDS = 6.0
_MIN_TIMEOUT_HEARTBEATS = 5


class SlowConnectionTimeout:
    """BBR paces a single connection at a few Mbps when it infers a policer from losses.

    The timeout expires only once, because a second slow connection shows the link's own rate.
    """

    def __init__(self, connection: Connection, meter: RateMeter) -> None:
        self._connection, self._meter = connection, meter
        self._has_expired = False

    async def run_transfer(self, transfer: Coroutine[Any, Any, None], byte_count: int) -> None:
        """Raise UnavailableError on expiry, after which `Connection.call` repeats the request."""
        if self._has_expired or not self._meter.rate:
            return await transfer
        timeout_seconds = max(
            _TIMEOUT_FACTOR * get_transfer_seconds(byte_count, self._meter.rate),
            _MIN_TIMEOUT_SECONDS,
            _MIN_TIMEOUT_HEARTBEATS * self._connection.heartbeat_seconds,
        )
        await run_until_first_returns(transfer, self._raise_on_expiry(timeout_seconds))

    async def _raise_on_expiry(self, timeout_seconds: float) -> NoReturn:
        await sleep_excluding_stalls(timeout_seconds)
        self._has_expired = True
        raise UnavailableError(f"the transfer is incomplete after {timeout_seconds:.1f} s")
