"""Samples of a round's work, timed by each core: computation, fsync, store read, downloads.

Durations count timer steps, not seconds, so that a busy event loop implicates no disk or peer.
"""

import asyncio
import contextlib
import functools
import math
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, NoReturn, cast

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
from secagg.coordinator.probe_schedule import Probe, ProbeSchedule
from secagg.coordinator.services import NodeServices
from secagg.errors import SecaggError
from secagg.protocol.health import CPU_STEP_SECONDS, MAX_PROBE_BYTES, PROBE_SECONDS
from secagg.protocol.vector.model import split_range
from secagg.storage.files import sync_probe_file
from secagg.storage.store import Store
from secagg.transport.tls_server import TlsTransport

_PROBE_PATH = "/v1/probe"
_SHORT_PROBE_BYTES = 128 * 1024
_STEP_SECONDS = PROBE_SECONDS / 8
_FULL_PROBE_VALID_SECONDS = 60.0
_IDLE_PERIOD_SECONDS = 60.0
_IDLE_SECONDS_PER_PATH = 180.0
"""An idle cluster as a whole sends one short download in this time: 63 MB a day."""
_IDLE_FULL_PROBE_VALID_SECONDS = 86_400.0
_SLOW_PATH_BACKOFF_FRACTION = 0.1
_DISTANCE_ROUND_TRIP_COUNT = 12
"""Of a download on new connections: three for the request, five for slow start, and four losses."""
_MAX_DISK_PROBE_BYTES = 32 * 2**20
_DISK_PROBE_BYTES_PER_SECOND = 4e6
"""Sets the pause after a large disk probe, which competes with the ledger's writes."""
_MAX_LARGE_DISK_PROBE_ROUNDS = 2
"""For each verdict. The peers' disks may be no faster, which only the round's load can show."""
_ABSENT_KEY = "secagg/probe"


def create_probe_route(health: HealthReporter) -> web.RouteDef:
    zeros = memoryview(bytes(MAX_PROBE_BYTES))  # Pages that are only read take no memory.

    async def send_probe(request: web.Request) -> web.StreamResponse:
        size = parse_integer(request, "size", maximum=MAX_PROBE_BYTES)
        if request.transport is not None:
            cast(TlsTransport, request.transport).exclude_from_traffic(size)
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
        self._short_seconds = self._full_rate = 0.0
        self._full_measured_at = -math.inf

    async def measure_rate(
        self, required_rate: float, *, distance_seconds: float = 0.0, is_idle: bool = False
    ) -> float:
        """A download may take `distance_seconds` longer than `PROBE_SECONDS`."""
        valid_seconds = _IDLE_FULL_PROBE_VALID_SECONDS if is_idle else _FULL_PROBE_VALID_SECONDS
        full_size = int(required_rate * PROBE_SECONDS)
        short_size = min(_SHORT_PROBE_BYTES, full_size)
        distance_factor = 1 + distance_seconds / PROBE_SECONDS
        rate = await self._measure_download(short_size)
        if rate >= required_rate or rate * distance_factor < short_size / PROBE_SECONDS:
            return rate * distance_factor
        # Each lost packet adds round trips, which says nothing about the link's rate.
        shorter_seconds, longer_seconds = sorted((short_size / rate, self._short_seconds))
        is_similar = longer_seconds < 2 * shorter_seconds + distance_seconds
        if not is_similar or get_monotonic_time() > self._full_measured_at + valid_seconds:
            self._short_seconds = short_size / rate
            self._full_rate = await self._measure_download(full_size) * distance_factor
            is_sufficient = self._full_rate >= required_rate
            self._full_measured_at = get_monotonic_time() if is_sufficient else -math.inf
        return self._full_rate


class Probes:
    """Times small samples of a round's work, by which the cluster recognizes a degraded node.

    Each core calls `run` as a background task. `protocol.health` interprets the durations.
    """

    def __init__(self, services: NodeServices, store: Store | None) -> None:
        """A replica probes every node. An aggregator has no `store`, and probes the replicas."""
        self._services, self._store = services, store
        self._health = services.health
        self._paths: dict[NodeAddress, PathProbe] = {}
        self._degraded_since: dict[str, float] = {}
        self._replication_stall_seconds = 0.0
        self._disk_slow_at = -math.inf
        self._large_disk_probes_end_at = math.inf
        self._schedule = ProbeSchedule(services.links, services.peers)

    async def run(self) -> NoReturn:
        with contextlib.suppress(OSError):  # The disk's probe reports it.
            self._health.set_disk_device(self._services.directory.data_directory.stat().st_dev)
        probes: list[Probe] = [self._probe_cpu, self._check_replication, self._probe_disk]
        if (store := self._store) is not None:
            probes.append(lambda: self._time_probe("store_seconds", self._read_store(store)))
        schedule, replica_count = self._schedule, len(self._services.config.replicas)
        await run_until_first_raises(
            schedule.run(),
            *(schedule.repeat_probe(probe, lambda: _IDLE_PERIOD_SECONDS) for probe in probes),
            schedule.repeat_probe(
                self._probe_paths,
                lambda: _IDLE_SECONDS_PER_PATH * max(len(self._paths), 1) * replica_count,
                _SLOW_PATH_BACKOFF_FRACTION,
            ),
        )

    async def _probe_cpu(self) -> bool:
        seconds, cpu_seconds = await measure_cpu_step()
        self._health.set_measurements(step_seconds=seconds, step_cpu_seconds=cpu_seconds)
        return seconds <= CPU_STEP_SECONDS

    async def _check_replication(self) -> bool:
        services, workload = self._services, self._services.links.workload
        blocked_count = len(services.blobs.progress.take_blocked_names())
        if len(services.config.replicas) - blocked_count < services.peers.majority_size:
            self._replication_stall_seconds += workload.interval_seconds
        else:
            self._replication_stall_seconds = 0.0
        is_stalled = self._replication_stall_seconds > workload.stall_seconds
        self._health.set_measurements(is_replication_stalled=is_stalled)
        return not self._replication_stall_seconds

    async def _time_probe(self, field_name: str, probe: Coroutine[Any, Any, bool]) -> bool:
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
        return has_succeeded and seconds <= PROBE_SECONDS and not self._health.report.failure

    async def _probe_disk(self) -> bool:
        size = self._select_disk_probe_size()
        has_passed = await self._time_probe("disk_seconds", self._write_disk(size))
        if PROBE_SECONDS < self._health.report.disk_seconds < math.inf:
            if size > 1:
                await asyncio.sleep(size / _DISK_PROBE_BYTES_PER_SECOND)
            self._disk_slow_at = get_monotonic_time()
        return has_passed

    def _select_disk_probe_size(self) -> int:
        """A throttled disk is prompt without its sites, so it returns only at the round's rate."""
        links, now = self._services.links, get_monotonic_time()
        was_slow = now < self._disk_slow_at + links.workload.stall_seconds
        if not (was_slow and links.degradation and links.states):
            self._large_disk_probes_end_at = math.inf
            return 1
        max_seconds = _MAX_LARGE_DISK_PROBE_ROUNDS * links.workload.round_seconds
        self._large_disk_probes_end_at = min(self._large_disk_probes_end_at, now + max_seconds)
        if now >= self._large_disk_probes_end_at:
            return 1
        model_size = max(state.base_manifest.model.size for state in links.states.values())
        return min(int(links.workload.disk_rate * PROBE_SECONDS), model_size, _MAX_DISK_PROBE_BYTES)

    async def _write_disk(self, size: int = 1) -> bool:
        path = self._services.directory.data_directory / "fsync-probe"
        try:
            await asyncio.to_thread(sync_probe_file, path, size)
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

    async def _probe_paths(self) -> bool:
        config, required_rate = self._services.config, self._services.links.workload.flow_rate
        linked_nodes = self._services.peers.linked_nodes if config.is_replica else ()
        self._paths = {
            node: self._paths.get(node) or PathProbe(functools.partial(self._download, node))
            for node in (*config.replicas, *linked_nodes)
            if node.name != config.name
        }
        self._health.latencies.keep_paths({node.name for node in self._paths})

        async def probe_path(peer: NodeAddress, path: PathProbe) -> bool:
            if self._has_new_verdict(peer.name) or self._has_new_verdict(config.name):
                return False
            rate = await path.measure_rate(
                required_rate,
                distance_seconds=self._get_distance_seconds(peer),
                is_idle=not self._schedule.is_attempt_open,
            )
            rates = self._health.report.probe_rates | {peer.name: rate}
            self._health.set_measurements(
                probe_rates={
                    node.name: rates[node.name] for node in self._paths if node.name in rates
                }
            )
            return rate >= required_rate

        return all(await asyncio.gather(*(probe_path(*item) for item in self._paths.items())))

    def _has_new_verdict(self, name: str) -> bool:
        """A slow link needs all of its rate to tell the node's sites, so its probes pause."""
        if name not in self._services.peers.degradations:
            self._degraded_since.pop(name, None)
            return False
        now, workload = get_monotonic_time(), self._services.links.workload
        return now < self._degraded_since.setdefault(name, now) + workload.confirmation_seconds

    def _get_distance_seconds(self, node: NodeAddress) -> float:
        round_trip_seconds = self._services.peers.distances.get_round_trip_seconds(node.name)
        return _DISTANCE_ROUND_TRIP_COUNT * round_trip_seconds

    async def _download(self, node: NodeAddress, size: int) -> float:
        """Return the rate in bytes a second, over as many connections as a blob would get."""
        peers, byte_count, started_at = self._services.peers, 0, get_monotonic_time()
        latency_seconds = timeout_seconds = PROBE_SECONDS + self._get_distance_seconds(node)
        stream_count = min(
            peers.distances.get_stream_count(node.name), math.ceil(size / _SHORT_PROBE_BYTES)
        )

        async def receive_bytes(part_size: int) -> None:
            nonlocal byte_count, latency_seconds
            endpoint = peers.get_worker_endpoint(node)
            with contextlib.suppress(SecaggError):
                async with peers.client.open_response(
                    endpoint, "GET", _PROBE_PATH, params={"size": part_size}, timeout_seconds=None
                ) as response:
                    latency_seconds = min(latency_seconds, get_monotonic_time() - started_at)
                    async for chunk in response.content.iter_any():
                        byte_count += len(chunk)
                        self._health.received_probe_bytes += len(chunk)

        async def receive_parts() -> None:
            parts = split_range(size, math.ceil(size / stream_count))
            await asyncio.gather(*(receive_bytes(stop - start) for start, stop in parts))

        await run_until_first_returns(receive_parts(), sleep_excluding_stalls(timeout_seconds))
        self._health.latencies.record_latency(node.name, latency_seconds)
        seconds = get_monotonic_time() - started_at if byte_count == size else timeout_seconds
        return byte_count / min(seconds, timeout_seconds) if seconds else math.inf
