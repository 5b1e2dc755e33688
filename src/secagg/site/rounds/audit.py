"""A site's record of what it released: one JSON object a line, durable before the release.

It holds only public values. Sets are bitmaps over `sample`, in base64.
"""

import asyncio
import os
import shutil
import time
from pathlib import Path
from typing import BinaryIO

import msgspec

from secagg.concurrency import run_in_thread_to_completion
from secagg.errors import ConfigurationError
from secagg.protocol.descriptor import RunContext
from secagg.storage.files import sync_directory

_FORMAT_VERSION = 1
_TAIL_BYTES = 2**20
"""Above the size of any line."""
_MIN_LIMIT_BYTES = 2**28
"""A smaller log is not the cause of a full disk."""


class AuditLog:
    def __init__(self, path: Path) -> None:
        self._path, self._lock = path, asyncio.Lock()
        self._durable_end: tuple[int, int] | None = None
        """The file's inode and size after the last successful record of this process."""

    async def record_event(self, event: str, context: RunContext, **details: object) -> None:
        descriptor = context.descriptor
        await self.record_entry(
            event,
            attempt=descriptor.attempt,
            kind=descriptor.kind,
            base_version=descriptor.base_version,
            run=context.digest.hex(),
            **details,
        )

    async def record_entry(self, event: str, **details: object) -> None:
        """Return once the line is durable, which usually takes one fsync."""
        entry = {
            "format_version": _FORMAT_VERSION,
            "time": round(time.time(), 3),
            "event": event,
            **details,
        }
        line = msgspec.json.encode(entry) + b"\n"
        async with self._lock:
            await run_in_thread_to_completion(lambda: self._append_line(line))

    def _append_line(self, line: bytes) -> None:
        with self._path.open("a+b") as file:
            status = os.fstat(file.fileno())
            self._require_free_space(status.st_size)
            # The first record of a process, or the first after a rotation or a failure.
            if (status.st_ino, status.st_size) != self._durable_end:
                _truncate_torn_lines(file)
                sync_directory(self._path.parent)
            file.write(line)
            file.flush()
            os.fsync(file.fileno())
            self._durable_end = (status.st_ino, file.tell())

    def _require_free_space(self, log_size: int) -> None:
        """The coordinator sets the rate of runs. Deleting lines would let it erase its traces."""
        if log_size < _MIN_LIMIT_BYTES:
            return
        if (free_size := shutil.disk_usage(self._path.parent).free) < log_size:
            raise ConfigurationError(
                f"{self._path} has size={log_size}, expected at most the free_size={free_size} "
                "of its file system; move the file to another one"
            )


def _truncate_torn_lines(file: BinaryIO) -> None:
    """A full disk leaves a last line without its newline, and a power loss one with NUL bytes.

    Such a line was never durable, so the site did not send what it describes.
    """
    while size := file.seek(0, os.SEEK_END):
        file.seek(max(0, size - _TAIL_BYTES))
        tail = file.read()
        last_line = tail[tail.rfind(b"\n", 0, -1) + 1 :]
        if last_line.endswith(b"\n") and b"\0" not in last_line:
            return
        file.truncate(size - len(last_line))
