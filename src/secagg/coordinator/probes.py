"""Samples of a round's work, timed by each core: computation, fsync, store read, downloads.

Durations count timer steps, not seconds, so that a busy event loop implicates no disk or peer.
"""

import asyncio
import contextlib
import functools
import math
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, NoReturn

from aiohttp import web

from secagg.concurrency import (
    get_monotonic_time,
    run_until_first_raises,
    run_until_first_returns,
    sleep_excluding_stalls,
)
from secagg.configuration import NodeAddress
from secagg.coordinator.health_reporter import HealthReporter
from secagg.coordinator.http import parse_integer, send_bytes
from secagg.coordinator.services import NodeServices
from secagg.errors import SecaggError
from secagg.protocol.health import CPU_STEP_SECONDS, MAX_PROBE_BYTES, PROBE_SECONDS
from secagg.storage.files import sync_probe_file
from secagg.storage.store import Store

_PROBE_PATH = "/v1/probe"
_SHORT_PROBE_BYTES = 128 * 1024
_STEP_SECONDS = PROBE_SECONDS / 8
_FULL_PROBE_VALID_SECONDS = 60.0
_ABSENT_KEY = "secagg/probe"


def create_probe_route(health: HealthReporter) -> web.RouteDef:
    zeros = memoryview(bytes(MAX_PROBE_BYTES))  # Pages that are only read take no memory.

    async def send_probe(request: web.Request) -> web.StreamResponse:
        size = parse_integer(request, "size", maximum=MAX_PROBE_BYTES)
        health.probe_traffic.sent_bytes += size
        return await send_bytes(request, zeros[:size])

    return web.get(_PROBE_PATH, send_probe)


def run_cpu_step() -> None:
    sum(range(100_000))


async def measure_cpu_step() -> tuple[float, float]:
    """Return the elapsed seconds and the CPU seconds of one step, with one turn of the loop.

    Steps repeat while they are behind schedule, so that a single preemption has little weight.
    """
    started_at, step_count, cpu_seconds = get_monotonic_time(), 0, 0.0
    while True:
        cpu_started_at = time.thread_time()
        run_cpu_step()
        cpu_seconds += time.thread_time() - cpu_started_at
        await asyncio.sleep(0)
        step_count, seconds = step_count + 1, get_monotonic_time() - started_at
        if seconds <= step_count * CPU_STEP_SECONDS or seconds >= PROBE_SECONDS:
            return seconds / step_count, cpu_seconds / step_count


class PathProbe:
    """Measures one peer's rate. `measure_download` returns the rate of a download of a given size.

    A short download understates the rate of a long path. A full one then corrects it, and its
    result stands for as long as the short one takes about the same time.
    """

    def __init__(self, measure_download: Callable[[int], Awaitable[float]]) -> None:
        self._measure_download = measure_download
        self._short_rate = self._full_rate = 0.0
        self._expires_at = -math.inf

    async def measure_rate(self, required_rate: float) -> float:
        full_size = int(required_rate * PROBE_SECONDS)
        short_size = min(_SHORT_PROBE_BYTES, full_size)
        rate = await self._measure_download(short_size)
        if rate >= required_rate or rate < short_size / PROBE_SECONDS:
            return rate
        is_similar = self._short_rate / 2 < rate < 2 * self._short_rate
        if not is_similar or get_monotonic_time() > self._expires_at:
            self._short_rate, self._full_rate = rate, await self._measure_download(full_size)
            is_sufficient = self._full_rate >= required_rate
            self._expires_at = get_monotonic_time() + _FULL_PROBE_VALID_SECONDS * is_sufficient
        return self._full_rate


class Probes:
    def __init__(self, services: NodeServices, store: Store | None) -> None:
        """A replica probes every node. An aggregator has no `store`, and probes the replicas."""
        self._services, self._store = services, store
        self._health = services.health
        self._paths: dict[NodeAddress, PathProbe] = {}
        self._replication_stall_seconds = 0.0

    async def run(self) -> NoReturn:
        probes = [
            self._probe_cpu,
            self._probe_paths,
            self._check_replication,
            lambda: self._time_probe("disk_seconds", self._write_disk()),
        ]
        if (store := self._store) is not None:
            probes.append(lambda: self._time_probe("store_seconds", self._read_store(store)))
        await run_until_first_raises(*map(self._repeat_probe, probes))

    async def _repeat_probe(self, probe: Callable[[], Awaitable[None]]) -> NoReturn:
        follower = self._services.follower

        def has_new_interval() -> bool:
            """The judge would count one old result as several."""
            return follower.workload.interval_seconds != interval_seconds

        await follower.changed.wait_until(lambda: follower.state)
        while True:
            interval_seconds = follower.workload.interval_seconds
            next_time = get_monotonic_time() + interval_seconds
            await probe()
            await follower.changed.wait_until(has_new_interval, next_time - get_monotonic_time())

    async def _probe_cpu(self) -> None:
        seconds, cpu_seconds = await measure_cpu_step()
        self._health.set_measurements(step_seconds=seconds, step_cpu_seconds=cpu_seconds)

    async def _check_replication(self) -> None:
        services, workload = self._services, self._services.follower.workload
        blocked_count = len(services.blobs.progress.take_blocked_names())
        if len(services.config.replicas) - blocked_count < services.peers.majority_size:
            self._replication_stall_seconds += workload.interval_seconds
        else:
            self._replication_stall_seconds = 0.0
        is_stalled = self._replication_stall_seconds > workload.stall_seconds
        self._health.set_measurements(is_replication_stalled=is_stalled)

    async def _time_probe(self, field_name: str, probe: Coroutine[Any, Any, bool]) -> None:
        """A probe that is still running counts once it has outlasted the previous one."""
        seconds = 0.0

        async def count_steps() -> bool:
            nonlocal seconds
            while True:
                await asyncio.sleep(_STEP_SECONDS)
                seconds += _STEP_SECONDS
                if seconds > getattr(self._health.report, field_name):
                    self._health.set_measurements(**{field_name: seconds})

        has_succeeded = await run_until_first_returns(probe, count_steps())
        self._health.set_measurements(**{field_name: seconds if has_succeeded else math.inf})

    async def _write_disk(self) -> bool:
        path = self._services.directory.data_directory / "fsync-probe"
        try:
            await asyncio.to_thread(sync_probe_file, path)
            if not await asyncio.to_thread(self._probe_staging):
                self._health.report_failure("its disk has no space for one model")
        except OSError as error:
            failed_path = error.filename or path
            self._health.report_failure(f"it cannot write {failed_path}: {error.strerror}")
            return False
        return True

    def _probe_staging(self) -> bool:
        """Return whether one model fits."""
        staging, state = self._services.staging, self._services.follower.state
        staging.probe_directory()
        return state is None or staging.has_capacity(state.base_manifest.model.size)

    async def _read_store(self, store: Store) -> bool:
        """A read that hangs is abandoned, so that it does not outlast the store's recovery."""

        async def read_key() -> None:
            await store.get(_ABSENT_KEY)

        with contextlib.suppress(SecaggError):
            await run_until_first_returns(read_key(), sleep_excluding_stalls(2 * PROBE_SECONDS))
            return True
        return False

    async def _probe_paths(self) -> None:
        config, required_rate = self._services.config, self._services.follower.workload.flow_rate
        linked_nodes = self._services.peers.linked_nodes if config.is_replica else ()
        self._paths = {
            node: self._paths.get(node) or PathProbe(functools.partial(self._download, node))
            for node in (*config.replicas, *linked_nodes)
            if node.name != config.name
        }
        self._health.latencies.keep_paths({node.name for node in self._paths})

        async def probe_path(name: str, path: PathProbe) -> None:
            rate = await path.measure_rate(required_rate)
            rates = self._health.report.probe_rates | {name: rate}
            self._health.set_measurements(
                probe_rates={
                    node.name: rates[node.name] for node in self._paths if node.name in rates
                }
            )

        await asyncio.gather(*(probe_path(node.name, path) for node, path in self._paths.items()))

    async def _download(self, node: NodeAddress, size: int) -> float:
        """Return the rate in bytes a second. The download ends after `PROBE_SECONDS`."""
        peers, byte_count, started_at = self._services.peers, 0, get_monotonic_time()
        latency_seconds = PROBE_SECONDS

        async def receive_bytes() -> None:
            nonlocal byte_count, latency_seconds
            endpoint = peers.get_worker_endpoint(node)
            async with peers.client.open_response(
                endpoint, "GET", _PROBE_PATH, params={"size": size}, timeout_seconds=None
            ) as response:
                latency_seconds = get_monotonic_time() - started_at
                async for chunk in response.content.iter_any():
                    byte_count += len(chunk)
                    self._health.probe_traffic.received_bytes += len(chunk)

        with contextlib.suppress(SecaggError):
            await run_until_first_returns(receive_bytes(), sleep_excluding_stalls(PROBE_SECONDS))
        self._health.latencies.record_latency(node.name, latency_seconds)
        seconds = get_monotonic_time() - started_at if byte_count == size else PROBE_SECONDS
        return byte_count / min(seconds, PROBE_SECONDS) if seconds else math.inf
