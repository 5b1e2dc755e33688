"""The uplink's rate, estimated with probes until a real upload measures it."""

import asyncio
import contextlib
import math
from typing import NoReturn

from secagg.concurrency import get_monotonic_time, wait_for_event
from secagg.errors import ProtocolError
from secagg.protocol.messages import MAX_PROBE_BYTES, Endpoint
from secagg.protocol.rounds.pacing import MIN_PACED_BYTES
from secagg.site.connection import Connection
from secagg.site.observer import SiteObserver
from secagg.site.rates import RateMeter
from secagg.transport.client import HttpClient
from secagg.transport.errors import RequestError

_PROBE_COUNT = 6
_AWAITED_PROBE_COUNT = 3
# Fractions of the model's size.
_PROBE_FRACTION = 1 / 256
_LARGE_PROBE_FRACTION = 1 / 64
_MIN_PROBE_SECONDS = 1.0
"""Jitter or a policer's burst can multiply the rate of a shorter probe, so large ones follow it."""
_MIN_LARGE_PROBE_COUNT = 3
MIN_PROBE_BYTES = 16 * 1024
_FAST_UPLOAD_FRACTION = 0.1
"""Of `round_seconds`. A link that is proved this fast needs no better measurement."""
_PROBE_INTERVAL_FRACTION = 0.005


async def time_probe(client: HttpClient, endpoint: Endpoint, size: int) -> float:
    """Return the seconds that a request with a body of `size` bytes takes."""
    started_at = get_monotonic_time()
    await client.request(endpoint, "POST", "/v1/probe", body=bytes(size), timeout_seconds=120)
    return get_monotonic_time() - started_at


def subtract_latency(seconds: float, latency_seconds: float) -> float:
    """Keep at least a quarter of `seconds`, in case `latency_seconds` is overstated."""
    return max(seconds - latency_seconds, seconds / 4)


def _get_probe_size(model_bytes: int, fraction: float) -> int:
    return min(max(int(model_bytes * fraction), MIN_PROBE_BYTES), MAX_PROBE_BYTES)


class UplinkEstimator:
    def __init__(self, connection: Connection, observer: SiteObserver) -> None:
        self.meter = RateMeter()
        self._connection, self._observer = connection, observer
        self._has_probed, self._probe_lock = asyncio.Event(), asyncio.Lock()
        self._has_missed_upload = self._is_suspended = False

    async def wait_for_rate(self, timeout_seconds: float) -> None:
        await wait_for_event(self._has_probed, timeout_seconds)

    async def suspend_probes(self) -> None:
        """Wait for the probe in flight, which an upload would otherwise slow down."""
        async with self._probe_lock:
            self._is_suspended = True

    def report_missed_upload(self) -> None:
        """Resume the probes, because a site that is cut off for its rate never measures another."""
        self._has_missed_upload, self._is_suspended = True, False
        self._connection.changed.notify()

    async def probe_when_sampled(self) -> NoReturn:
        """Probe before the first upload, whose width depends on it, and after each missed one."""
        probed_selection = None
        while True:
            status = self._connection.status
            selection = (status.run, status.is_in_next_sample) if status else ()
            is_newly_sampled = any(selection) and selection != probed_selection
            needs_rate = probed_selection is None or self._has_missed_upload
            if status is None or self._is_suspended or not (is_newly_sampled and needs_rate):
                await self._connection.changed.wait()
                continue
            probed_selection = selection
            if status.model_bytes >= MIN_PACED_BYTES:
                with contextlib.suppress(RequestError, ProtocolError):
                    await self._measure_rate(status.model_bytes, status.round_seconds)
            self._has_probed.set()

    async def _measure_rate(self, model_bytes: int, round_seconds: float) -> None:
        """Keep the best times, because a stall can only make a request look slower.

        A busy machine can stall several requests in a row, so a link that looks slow is probed
        again at intervals, until a real upload measures it.
        """
        size = _get_probe_size(model_bytes, _PROBE_FRACTION)
        large_size = _get_probe_size(model_bytes, _LARGE_PROBE_FRACTION)
        fast_rate = model_bytes / (_FAST_UPLOAD_FRACTION * round_seconds)
        latency_seconds = seconds = math.inf
        min_rate = max(1, self.meter.rate)  # The next upload corrects a rate that is too high.
        for index in range(_PROBE_COUNT):
            async with self._probe_lock:
                if self._is_suspended:
                    return
                latency_seconds = min(latency_seconds, await self._time_probe(0))
                seconds = min(seconds, await self._time_probe(size))
            self.meter.rate = max(min_rate, int(size / subtract_latency(seconds, latency_seconds)))
            # The first empty request includes the handshake, so it overstates the latency.
            if (self.meter.rate if index else size / seconds) >= fast_rate:
                return
            may_enlarge = size < large_size and index + _MIN_LARGE_PROBE_COUNT < _PROBE_COUNT
            if may_enlarge and seconds < _MIN_PROBE_SECONDS:
                size, seconds = large_size, math.inf
            if index + 1 >= _AWAITED_PROBE_COUNT:
                self._has_probed.set()
                await asyncio.sleep(_PROBE_INTERVAL_FRACTION * round_seconds)

    async def _time_probe(self, size: int) -> float:
        async def send_probe(endpoint: Endpoint) -> float:
            seconds = await time_probe(self._connection.client, endpoint, size)
            self._observer.on_transferred(uploaded_bytes=size)
            return seconds

        return await self._connection.call(send_probe)
