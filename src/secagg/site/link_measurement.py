"""The transfers of the self-test. They are short, because a running site shares the link."""

import contextlib
from collections.abc import Callable

from secagg.concurrency import get_monotonic_time
from secagg.configuration import ClientDirectory
from secagg.protocol.manifest import Manifest
from secagg.protocol.messages import MAX_PROBE_BYTES, Endpoint
from secagg.protocol.rounds.pacing import MIN_PACED_BYTES
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import compute_digest, verify_digest
from secagg.site.model_cache import list_model_files
from secagg.site.uplink import MIN_PROBE_BYTES, subtract_latency, time_probe
from secagg.transport.client import NodeClient

_MEASURING_SECONDS = 3.0
_MAX_PROBE_COUNT = 12


async def measure_upload_rate(client: NodeClient, endpoint: Endpoint) -> int:
    """Return bytes a second. Probes double, and the first half of them only warms the link up."""
    latency_seconds = min([await time_probe(client, endpoint, 0) for _ in range(3)])
    sizes, durations = list[int](), list[float]()
    while len(sizes) < _MAX_PROBE_COUNT and sum(durations) < _MEASURING_SECONDS:
        sizes.append(min(MIN_PROBE_BYTES << len(sizes), MAX_PROBE_BYTES))
        durations.append(await time_probe(client, endpoint, sizes[-1]))
    start = len(sizes) // 2
    seconds = sum(subtract_latency(item, latency_seconds) for item in durations[start:])
    return max(1, int(sum(sizes[start:]) / seconds))


async def fetch_model(
    client: NodeClient,
    endpoint: Endpoint,
    head: Manifest,
    directory: ClientDirectory,
    report_progress: Callable[[int, int], None],
) -> tuple[Model, int]:
    """Return the model of `head`, and the download rate or 0 if the model is too small for one.

    If the site already holds the model, the download stops as soon as it has given a rate.
    """
    held_data = _read_held_model(directory, head.model.digest)
    data = bytearray()
    async with client.open_response(
        endpoint, "GET", f"/v1/versions/{head.version}/model"
    ) as response:
        started_at = get_monotonic_time()
        async for chunk in response.content.iter_any():
            data += chunk
            report_progress(len(data), head.model.size)
            is_measured = get_monotonic_time() - started_at > _MEASURING_SECONDS
            if len(data) > head.model.size or (held_data and is_measured):
                break
        rate = max(1, int(len(data) / (get_monotonic_time() - started_at)))
    if held_data is None:
        verify_digest(data, head.model.digest, f"model of version {head.version}")
    return Model(held_data or data), rate if head.model.size >= MIN_PACED_BYTES else 0


def _read_held_model(directory: ClientDirectory, digest: bytes) -> bytes | None:
    for file in list_model_files(directory.data_directory / "model"):
        if file.hex_digest == digest.hex():
            with contextlib.suppress(OSError):  # A running site may replace the file.
                if compute_digest(data := file.path.read_bytes()) == digest:
                    return data
    return None
