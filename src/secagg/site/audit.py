"""A site's record of what it released: one JSON object a line, written before the release.

It holds only public values. Sets are bitmaps over `sample`, in base64.
"""

import time
from pathlib import Path

import msgspec

from secagg.protocol.descriptor import RunContext
from secagg.protocol.wire import FORMAT_VERSION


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
        with self._path.open("ab") as file:
            file.write(msgspec.json.encode(entry) + b"\n")
