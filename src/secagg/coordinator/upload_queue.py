"""Queues fast uploads while the machine has no idle core.

More concurrent uploads would then finish no sooner; they would only enlarge the staged data, and
filling fresh page cache costs more CPU than reusing what a finished upload has released.
"""

import asyncio
import contextlib
import os
import time
from collections import deque
from collections.abc import Iterator
from pathlib import Path

_MIN_CONCURRENT_UPLOADS = 2
_GRANT_SECONDS = 1.0
"""How long a turn counts as taken before its upload begins."""
_POLL_SECONDS = 0.02


def has_idle_core() -> bool:
    runnable_count = int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0])
    return runnable_count < (os.cpu_count() or 1)


class UploadQueue:
    """One for each worker. A stalled upload uses no CPU, so it cannot block the queue."""

    def __init__(self) -> None:
        self._active_count = 0
        self._granted_at: deque[float] = deque()
        self._head_of_queue = asyncio.Lock()

    async def wait_for_turn(self) -> None:
        async with self._head_of_queue:
            while self._count_taken_turns() >= _MIN_CONCURRENT_UPLOADS:
                await asyncio.sleep(_POLL_SECONDS)
                if has_idle_core():
                    break
            self._granted_at.append(time.monotonic())

    def _count_taken_turns(self) -> int:
        while self._granted_at and self._granted_at[0] < time.monotonic() - _GRANT_SECONDS:
            self._granted_at.popleft()
        return self._active_count + len(self._granted_at)

    @contextlib.contextmanager
    def track_upload(self) -> Iterator[None]:
        if self._granted_at:
            self._granted_at.popleft()
        self._active_count += 1
        try:
            yield
        finally:
            self._active_count -= 1
