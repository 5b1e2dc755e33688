"""The periodic release of unused memory in each process of a node."""

import asyncio
import ctypes
import gc
from typing import NoReturn

_INTERVAL_SECONDS = 20.0


async def collect_garbage_forever() -> NoReturn:
    """Python schedules collections by object count, so cycles would keep large buffers."""
    trim_heap = getattr(ctypes.CDLL(None), "malloc_trim", None)  # Only glibc has and needs it.
    while True:
        await asyncio.sleep(_INTERVAL_SECONDS)
        gc.collect()
        if trim_heap is not None:
            trim_heap(0)
