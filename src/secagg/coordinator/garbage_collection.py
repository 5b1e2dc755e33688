"""The periodic release of unused memory in each process of a node."""

import contextlib
import ctypes
import gc
import mmap
import time
from typing import Any, NoReturn

import psutil
from numpy.typing import NDArray

from secagg.concurrency import sleep_aligned
from secagg.transport.traffic import server_traffic

_TRIM_INTERVAL_SECONDS = 1.0
_IDLE_INTERVAL_SECONDS = 2.0
_MIN_TRIM_CPU_SECONDS = 0.05
"""Of work since the last trim. An idle process neither grows nor frees anything."""
_COLLECTION_TIME_FRACTION = 0.003
_GROWTH_INTERVAL_SECONDS = 20.0
_GROWTH_RATIO = 1.25
_MIN_GROWTH_RATIO = 1.01
_BUSY_BYTES_PER_SECOND = 2**20
_LOW_TIME_FRACTION = _COLLECTION_TIME_FRACTION / 10
_libc = ctypes.CDLL(None)


def discard_pages(values: NDArray[Any]) -> None:
    """Return the whole pages of a contiguous array to the system. Its values become undefined."""
    start = values.ctypes.data + -values.ctypes.data % mmap.PAGESIZE
    size = (values.ctypes.data + values.nbytes - start) // mmap.PAGESIZE * mmap.PAGESIZE
    if size > 0:
        _libc.madvise(ctypes.c_void_p(start), ctypes.c_size_t(size), mmap.MADV_DONTNEED)


def is_collection_due(
    idle_seconds: float, cost_seconds: float, growth_ratio: float, *, is_busy: bool = False
) -> bool:
    """The arguments describe the last collection, and the resident memory since then.

    A collection costs in proportion to the open connections, so only growth justifies an early one.
    The growth of a process that `is_busy` with transfers is mostly their buffers.
    """
    if is_busy or growth_ratio < _MIN_GROWTH_RATIO:
        return idle_seconds * _LOW_TIME_FRACTION >= cost_seconds
    has_grown = growth_ratio >= _GROWTH_RATIO and idle_seconds >= _GROWTH_INTERVAL_SECONDS
    return has_grown or idle_seconds * _COLLECTION_TIME_FRACTION >= cost_seconds


async def collect_garbage_forever() -> NoReturn:
    """Python schedules collections by object count, so cycles would keep large buffers.

    Free pages are released often, before a long-lived and mostly unused TLS buffer takes them.
    During transfers, the next buffer would only fault them in again.
    """
    trim_heap = getattr(_libc, "malloc_trim", None)  # Only glibc has and needs it.
    process = psutil.Process()
    collected_at, cost_seconds = time.monotonic(), 0.0
    trimmed_cpu_time = 0.0
    size = min_size = process.memory_info().rss
    interval_seconds = _TRIM_INTERVAL_SECONDS
    while True:
        byte_count, started_at = server_traffic.byte_count, time.monotonic()
        await sleep_aligned(interval_seconds)
        if time.process_time() - trimmed_cpu_time < _MIN_TRIM_CPU_SECONDS:
            interval_seconds = _IDLE_INTERVAL_SECONDS
            continue
        interval_seconds = _TRIM_INTERVAL_SECONDS
        rate = (server_traffic.byte_count - byte_count) / (time.monotonic() - started_at)
        is_busy = rate > _BUSY_BYTES_PER_SECOND
        with contextlib.suppress(OSError):  # Reading /proc needs a free descriptor.
            size = process.memory_info().rss
        min_size = min(min_size, size)
        idle_seconds = time.monotonic() - collected_at
        if is_due := is_collection_due(
            idle_seconds, cost_seconds, size / min_size, is_busy=is_busy
        ):
            started_at = time.thread_time()
            gc.collect()
            cost_seconds = time.thread_time() - started_at
            collected_at, min_size = time.monotonic(), size
        if trim_heap is not None and (is_due or not is_busy):
            trimmed_cpu_time = time.process_time()
            trim_heap(0)
