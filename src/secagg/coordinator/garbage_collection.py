"""The periodic release of unused memory in each process of a node."""

import asyncio
import contextlib
import ctypes
import gc
import time
from typing import NoReturn

import psutil

_TRIM_INTERVAL_SECONDS = 1.0
_COLLECTION_TIME_FRACTION = 0.003
_GROWTH_INTERVAL_SECONDS = 20.0
_GROWTH_RATIO = 1.25


def is_collection_due(idle_seconds: float, cost_seconds: float, growth_ratio: float) -> bool:
    """The arguments describe the last collection, and the resident memory since then.

    A collection costs in proportion to the open connections, so only growth justifies an early one.
    """
    has_grown = growth_ratio >= _GROWTH_RATIO and idle_seconds >= _GROWTH_INTERVAL_SECONDS
    return has_grown or idle_seconds * _COLLECTION_TIME_FRACTION >= cost_seconds


async def collect_garbage_forever() -> NoReturn:
    """Python schedules collections by object count, so cycles would keep large buffers.

    Free pages are released often, before a long-lived and mostly unused TLS buffer takes them.
    """
    trim_heap = getattr(ctypes.CDLL(None), "malloc_trim", None)  # Only glibc has and needs it.
    process = psutil.Process()
    collected_at, cost_seconds = time.monotonic(), 0.0
    size = min_size = process.memory_info().rss
    while True:
        await asyncio.sleep(_TRIM_INTERVAL_SECONDS)
        with contextlib.suppress(OSError):  # Reading /proc needs a free descriptor.
            size = process.memory_info().rss
        min_size = min(min_size, size)
        if is_collection_due(time.monotonic() - collected_at, cost_seconds, size / min_size):
            started_at = time.thread_time()
            gc.collect()
            cost_seconds = time.thread_time() - started_at
            collected_at, min_size = time.monotonic(), size
        if trim_heap is not None:
            trim_heap(0)
