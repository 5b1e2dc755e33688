"""Makes large transfers wait their turn while enough fast ones are running.

Hundreds of concurrent fast transfers finish no sooner than a few. They fill the network's queues,
which starves heartbeats and consensus, and they enlarge the staged data. A transfer counts by its
rate up to a cap, so slow and stalled ones leave room for many others.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Iterator

from secagg.concurrency import Notifier, get_monotonic_time
from secagg.protocol.settings import Settings
from secagg.transport.errors import ErrorCode, RequestError

_FAST_BYTES_PER_SECOND = 14e6
_MAX_FAST_TRANSFERS = 3
_SAMPLE_SECONDS = 0.5
"""A transfer counts as fast until it has been measured for this long."""
_GRANT_LOAD = 1 / 3
"""Until its first byte, a granted transfer uses no link: the site masks its first block."""
_POLL_SECONDS = 0.1
"""Notices transfers that slow down. One that ends wakes the queue at once."""
_MIN_REFUSAL_SECONDS = 5.0
_REFUSAL_HEARTBEATS = 6
"""A waiting request is refused well before the site's read timeout of ten heartbeats."""
_SLOW_FRACTION = 0.1
"""Of `round_seconds`. A site whose whole transfer takes longer cannot afford to wait."""


def is_slow_transfer(size: int, rate: int, settings: Settings) -> bool:
    return 0 < rate * _SLOW_FRACTION * settings.round_seconds < size


class Transfer:
    def __init__(self) -> None:
        self._sampled_at, self._byte_count, self._load = get_monotonic_time(), 0, 1.0

    def add_bytes(self, byte_count: int) -> None:
        self._byte_count += byte_count

    def measure_load(self, now: float) -> float:
        """Return the recent rate as a fraction of a fast transfer's, at most 1."""
        if (seconds := now - self._sampled_at) >= _SAMPLE_SECONDS:
            self._load = min(1.0, self._byte_count / seconds / _FAST_BYTES_PER_SECOND)
            self._sampled_at, self._byte_count = now, 0
        return self._load


class TransferQueue:
    """One for each direction in each worker."""

    def __init__(self, window_fraction: float) -> None:
        """Nothing waits once `window_fraction` of the upload window has passed."""
        self._window_fraction = window_fraction
        self._transfers: set[Transfer] = set()
        self._granted_at: deque[float] = deque()
        self._head_of_queue = asyncio.Lock()
        self._transfer_ended = Notifier()

    async def wait_for_turn(
        self,
        settings: Settings,
        attempt_age_seconds: float,
        has_backlog: Callable[[], bool] = lambda: False,
    ) -> None:
        """Raise RequestError with the code BUSY if the site must ask again."""
        seconds_left = self._window_fraction * settings.upload_window_seconds - attempt_age_seconds
        if seconds_left <= 0:
            return
        wait_seconds = max(_MIN_REFUSAL_SECONDS, _REFUSAL_HEARTBEATS * settings.heartbeat_seconds)
        try:
            async with asyncio.timeout(min(wait_seconds, seconds_left)), self._head_of_queue:
                while self._measure_load() >= _MAX_FAST_TRANSFERS or has_backlog():
                    await self._transfer_ended.wait(_POLL_SECONDS)
                self._granted_at.append(get_monotonic_time())
        except TimeoutError:
            raise RequestError(ErrorCode.BUSY, "other transfers are ahead; try again") from None

    def _measure_load(self) -> float:
        now = get_monotonic_time()
        while self._granted_at and self._granted_at[0] < now - _SAMPLE_SECONDS:
            self._granted_at.popleft()
        running_load = sum(item.measure_load(now) for item in self._transfers)
        return running_load + _GRANT_LOAD * len(self._granted_at)

    @contextlib.contextmanager
    def track_transfer(self) -> Iterator[Transfer]:
        if self._granted_at:
            self._granted_at.popleft()
        self._transfers.add(transfer := Transfer())
        try:
            yield transfer
        finally:
            self._transfers.remove(transfer)
            self._transfer_ended.notify()
