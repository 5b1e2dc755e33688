"""A site's record of what it released: one JSON object a line, written before the release.

It holds only public values. Sets are bitmaps over `sample`, in base64.
"""

import os
import time
from pathlib import Path

import msgspec

from secagg.concurrency import run_in_thread_to_completion
from secagg.protocol.descriptor import RunContext
from secagg.protocol.wire import FORMAT_VERSION
from secagg.storage.files import sync_directory


class AuditLog:
    def __init__(self, path: Path) -> None:
        self._path = path

    def record(self, event: str, context: RunContext, **details: object) -> None:
        descriptor = context.descriptor
        entry = {
            "format_version": FORMAT_VERSION,
            "time": round(time.time(), 3),
            "event": event,
            "attempt": descriptor.attempt,
            "kind": descriptor.kind,
            "base_version": descriptor.base_version,
            "run": context.digest.hex(),
            **details,
        }
        with self._path.open("a+b") as file:
            # A full disk or a power loss can leave half a line, which must not corrupt this one.
            size = file.tell()
            is_truncated = size > 0 and os.pread(file.fileno(), 1, size - 1) != b"\n"
            file.write(b"\n" * is_truncated + msgspec.json.encode(entry) + b"\n")

    async def sync_records(self) -> None:
        """Return once every earlier record is durable."""

        def sync_file() -> None:
            with self._path.open("ab") as file:
                os.fsync(file.fileno())
            sync_directory(self._path.parent)

        await run_in_thread_to_completion(sync_file)
