"""The transfers of the self-test. They are short, because a running site shares the link."""

import asyncio
import itertools
from collections.abc import Callable
from pathlib import Path

from secagg.concurrency import get_monotonic_time
from secagg.protocol.manifest import Manifest
from secagg.protocol.messages import MAX_PROBE_BYTES, Endpoint
from secagg.protocol.rounds.rates import STALL_SECONDS, RateEstimator
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, verify_digest
from secagg.site.models.frozen_cache import DiskFrozenCache, FrozenPart
from secagg.site.models.model_cache import read_held_model
from secagg.site.network.probes import (
    MIN_PROBE_BYTES,
    iterate_probes,
    measure_seconds,
    send_upload_probe,
)
from secagg.transport.job_client import JobClient


async def measure_upload_rate(client: JobClient, endpoint: Endpoint) -> int:
    """Return bytes a second."""
    rate, started_at = 0, get_monotonic_time()
    async for result in iterate_probes(
        lambda size: measure_seconds(send_upload_probe(client, endpoint, size)),
        MIN_PROBE_BYTES,
        MAX_PROBE_BYTES,
    ):
        rate = max(1, int(result.rate))
        if get_monotonic_time() - started_at > STALL_SECONDS:
            break
    return rate


async def fetch_model(
    client: JobClient,
    endpoint: Endpoint,
    head: Manifest,
    job_directory: Path,
    report_progress: Callable[[int, int], None],
) -> tuple[Model, int]:
    """Return the model of `head`, and the download rate or 0 if the model is too small for one.

    If the site already holds the model, the download stops as soon as it has given a rate.
    """
    held_data = read_held_model(job_directory, head.model.digest)
    data, estimator = bytearray(), RateEstimator()
    async with client.open_response(endpoint, "GET", head.model_path) as response:
        estimator.start_transfer(started_at := get_monotonic_time())
        async for chunk in response.content.iter_any():
            data += chunk
            report_progress(len(data), head.model.size)
            estimator.add_bytes(len(chunk), now := get_monotonic_time())
            is_measured = now - started_at > STALL_SECONDS and estimator.rate > 0
            if len(data) > head.model.size or (held_data and is_measured):
                break
        estimator.finish_transfer(get_monotonic_time())
    if held_data is None:
        verify_digest(data, head.model.digest, f"model of version {head.version}")
    return Model(held_data or data), estimator.rate


async def fetch_frozen_part(
    client: JobClient, endpoint: Endpoint, path: str, blob: BlobRef, cache: DiskFrozenCache
) -> FrozenPart:
    """Download, into memory only, the bytes that the site's own file lacks."""
    stored_size, remainder = cache.get_downloaded_size(blob), b""
    if stored_size < blob.size:
        remainder = await client.request(
            endpoint,
            "GET",
            path,
            headers={"Range": f"bytes={stored_size}-"},
            max_response_bytes=blob.size,
        )
    pieces = itertools.chain(cache.iterate_pieces(blob, stored_size), [remainder])
    return await asyncio.to_thread(FrozenPart, blob, pieces)
