"""The periodic release of unused memory in each process of a node."""

import asyncio
import ctypes
import gc
import time
from typing import NoReturn

_TRIM_INTERVAL_SECONDS = 1.0
_COLLECTION_TIME_FRACTION = 0.003
_MAX_COLLECTION_INTERVAL_SECONDS = 20.0


async def collect_garbage_forever() -> NoReturn:
    """Python schedules collections by object count, so cycles would keep large buffers.

    Free pages are released often, before a long-lived and mostly unused TLS buffer takes them.
    """
    trim_heap = getattr(ctypes.CDLL(None), "malloc_trim", None)  # Only glibc has and needs it.
    due_at = 0.0
    while True:
        await asyncio.sleep(_TRIM_INTERVAL_SECONDS)
        if time.monotonic() >= due_at:
            started_at = time.thread_time()
            gc.collect()
            interval_seconds = (time.thread_time() - started_at) / _COLLECTION_TIME_FRACTION
            due_at = time.monotonic() + min(interval_seconds, _MAX_COLLECTION_INTERVAL_SECONDS)
        if trim_heap is not None:
            trim_heap(0)
