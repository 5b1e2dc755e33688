"""Short transfers whose only purpose is to measure a link."""

import math
import statistics
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import NamedTuple

from secagg.concurrency import get_monotonic_time
from secagg.protocol.messages import MAX_PROBE_BYTES, Endpoint
from secagg.protocol.rounds.rates import SAMPLE_SECONDS
from secagg.site.network.timed_client import TimedClient
from secagg.transport.job_client import JobClient

MIN_PROBE_BYTES = 16 * 1024
PROBE_COUNT = 6
"""A busy machine can stall several requests in a row."""
_GROWTH_FACTOR = 4
_MAX_SIZE_FRACTION = 1 / 64
"""Of the transfer that the probes predict."""
_BURST_PROBE_BYTES = 128 * 1024
"""A shaper's burst of a few packets can multiply the rate of a smaller probe."""
_MAX_UPLOAD_SIZE_FRACTION = 1 / 16
"""Of a small upload, up to `_BURST_PROBE_BYTES`. Its rate decides how long trainers are awaited."""
_TIMEOUT_SECONDS = 120.0
_INITIAL_WINDOW_BYTES = 14_600
"""TCP sends this much in its first round trip, and doubles it with each further one."""
_RETRANSMISSION_SECONDS = 0.2
"""Linux's minimum retransmission timeout. One lost segment can add it to a probe on any link."""
_MIN_EVIDENCE_SECONDS = 0.5
"""The probes of one size give an upper bound once they exceed that timeout by this in total."""


class ProbeResult(NamedTuple):
    rate: float
    """The estimate, without the latency."""
    proven_rate: float
    """A lower bound, with the latency."""
    max_rate: float
    """An upper bound, without the round trips of TCP's slow start; infinite while unknown."""
    is_preliminary: bool
    """Whether a burst may explain the rate, and the next probe is larger."""
    marginal_rate: float
    """Of the bytes beyond the previous probe size, which no burst speeds up; or infinity."""


async def send_upload_probe(
    client: JobClient | TimedClient,
    endpoint: Endpoint,
    size: int,
    timeout_seconds: float = _TIMEOUT_SECONDS,
) -> None:
    await client.request(
        endpoint, "POST", "/v1/probe", body=bytes(size), timeout_seconds=timeout_seconds
    )


async def send_download_probe(
    client: JobClient | TimedClient,
    endpoint: Endpoint,
    version: int,
    size: int,
    timeout_seconds: float,
) -> None:
    """Fetch the start of a model. An HTTP range cannot be empty, so 0 fetches one byte."""
    await client.request(
        endpoint,
        "GET",
        f"/v1/versions/{version}/model",
        headers={"Range": f"bytes=0-{max(size, 1) - 1}"},
        timeout_seconds=timeout_seconds,
    )


def get_probe_sizes(transfer_size: int, *, is_upload: bool = False) -> tuple[int, int]:
    """Return the sizes of the first and of the largest probe."""
    max_size = int(transfer_size * _MAX_SIZE_FRACTION)
    first_size = min(max(math.ceil(max_size / _GROWTH_FACTOR), MIN_PROBE_BYTES), MAX_PROBE_BYTES)
    if is_upload:
        upload_max_size = min(int(transfer_size * _MAX_UPLOAD_SIZE_FRACTION), _BURST_PROBE_BYTES)
        max_size = max(max_size, upload_max_size)
    return first_size, min(max(max_size, MIN_PROBE_BYTES), MAX_PROBE_BYTES)


async def measure_seconds(operation: Awaitable[object]) -> float:
    started_at = get_monotonic_time()
    await operation
    return get_monotonic_time() - started_at


async def iterate_probes(
    time_probe: Callable[[int], Awaitable[float]], size: int, max_size: int
) -> AsyncIterator[ProbeResult]:
    """Yield the estimate after each probe. `time_probe` returns the seconds for a given size.

    The best times are kept, because a stall can only make a request slower. An overloaded site or
    node delays empty requests too, so `max_rate` discounts that load like a long path.
    """
    latencies, seconds, sample_count = [], math.inf, 0
    previous_size, previous_seconds = 0, math.inf
    for index in range(PROBE_COUNT):
        latencies.append(await time_probe(0))
        sample_count += 1
        seconds = min(seconds, max(await time_probe(size), 1e-6))
        round_trip_count = math.ceil(math.log2(1 + size / _INITIAL_WINDOW_BYTES))
        link_seconds = seconds - round_trip_count * statistics.median_low(latencies)
        evidence_seconds = sample_count * (link_seconds - _RETRANSMISSION_SECONDS)
        # A stall may explain the only probe of a size.
        is_conclusive = sample_count > 1 and evidence_seconds >= _MIN_EVIDENCE_SECONDS
        # The first latency may include a handshake.
        is_too_short = seconds < SAMPLE_SECONDS or (index > 0 and link_seconds < seconds / 4)
        is_enlarged = is_too_short and size < max_size and index < PROBE_COUNT // 2
        extra_seconds = seconds - previous_seconds
        yield ProbeResult(
            # Load or a handshake may overstate the latency.
            rate=size / max(seconds - min(latencies), seconds / 4),
            proven_rate=size / seconds,
            max_rate=size / link_seconds if is_conclusive else math.inf,
            is_preliminary=is_enlarged and size < _BURST_PROBE_BYTES,
            marginal_rate=(
                math.ceil((size - previous_size) / extra_seconds) if extra_seconds > 0 else math.inf
            ),
        )
        if is_enlarged:
            previous_size, previous_seconds = size, seconds
            # On a slow link, the full factor would make each further probe take several seconds.
            size = min((2 if 2 * seconds > SAMPLE_SECONDS else _GROWTH_FACTOR) * size, max_size)
            seconds, sample_count = math.inf, 0
