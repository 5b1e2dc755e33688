"""Ends a transfer whose connection is far slower than its link, so that it resumes on another."""

from collections.abc import Coroutine
from typing import Any, NoReturn

from secagg.concurrency import run_until_first_returns, sleep_excluding_stalls
from secagg.errors import UnavailableError
from secagg.site.rates import MIN_SLOWDOWN_SECONDS, RateMeter

_MIN_RATE_RATIO = 0.5
"""Of the link's previous rate."""


class SlowConnectionTimeout:
    """BBR paces a single connection at a few Mbps when it infers a policer from losses.

    The timeout expires only once, because a second slow connection shows the link's own rate.
    """

    def __init__(self, meter: RateMeter) -> None:
        self._meter = meter
        self._has_expired = False

    async def run_transfer(self, transfer: Coroutine[Any, Any, None]) -> None:
        """Raise UnavailableError on expiry, after which `Connection.call` repeats the request."""
        if self._has_expired or not self._meter.rate:
            return await transfer
        await run_until_first_returns(transfer, self._raise_on_expiry(self._meter.rate))

    async def _raise_on_expiry(self, expected_rate: int) -> NoReturn:
        elapsed_seconds, timeout_seconds = 0.0, MIN_SLOWDOWN_SECONDS
        while elapsed_seconds < timeout_seconds:
            await sleep_excluding_stalls(timeout_seconds - elapsed_seconds)
            elapsed_seconds = timeout_seconds
            timeout_seconds = self._meter.byte_count / (_MIN_RATE_RATIO * expected_rate)
        self._has_expired = True
        # The leader would cut off the site for the rate of the abandoned connection.
        self._meter.rate = expected_rate
        raise UnavailableError(f"the transfer is incomplete after {elapsed_seconds:.1f} s")
