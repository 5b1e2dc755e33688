"""Moves the dense parts of a process's heap to huge pages.

A node's Python code touches the objects of thousands of connections once in a while, so it mostly
waits for address translations, which are slowest in a virtual machine. Linux gives huge pages only
on request by default, and Python's allocator makes none. journal/control-path-cost.md has the gain.
"""

import asyncio
import contextlib
import ctypes
import mmap
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

from secagg.concurrency import sleep_aligned

HUGE_PAGE_BYTES = 2 * 2**20
MADV_COLLAPSE = 25
"""Linux has it from 6.1 on. Where it fails, the small pages remain."""
_PAGE_COUNT = HUGE_PAGE_BYTES // mmap.PAGESIZE
_MIN_RESIDENT_FRACTION = 0.8
"""Of a range, which bounds the memory that its huge page adds."""
_INTERVAL_SECONDS = 30.0
_MIN_CPU_SECONDS = 3.0
"""Of work between two passes, so that an idle process keeps its smaller footprint."""
_libc = ctypes.CDLL(None)


def _iterate_heap_ranges() -> Iterator[int]:
    """Yield the address of each aligned range in the private, anonymous and writable mappings."""
    for line in Path("/proc/self/maps").read_text().splitlines():
        addresses, permissions, _, _, _, *name = line.split()
        if permissions == "rw-p" and name in ([], ["[heap]"]):
            start, stop = (int(address, 16) for address in addresses.split("-"))
            start += -start % HUGE_PAGE_BYTES
            yield from range(start, stop - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES)


def collapse_dense_ranges() -> None:
    """Blocks, and changes no content. A range that another thread unmaps meanwhile is skipped."""
    residency = ctypes.create_string_buffer(_PAGE_COUNT)
    for address in _iterate_heap_ranges():
        arguments = (ctypes.c_void_p(address), ctypes.c_size_t(HUGE_PAGE_BYTES))
        if _libc.mincore(*arguments, residency) == 0:
            resident_count = _PAGE_COUNT - residency.raw.count(0)
            if resident_count >= _MIN_RESIDENT_FRACTION * _PAGE_COUNT:
                _libc.madvise(*arguments, MADV_COLLAPSE)


async def collapse_heap_forever() -> NoReturn:
    """The first pass copies the heap. Later ones copy what is new, or was split by a trim."""
    cpu_time = time.process_time()
    while True:
        await sleep_aligned(_INTERVAL_SECONDS)
        if time.process_time() >= cpu_time + _MIN_CPU_SECONDS:
            with contextlib.suppress(OSError):  # Reading /proc needs a free descriptor.
                await asyncio.to_thread(collapse_dense_ranges)
            cpu_time = time.process_time()
