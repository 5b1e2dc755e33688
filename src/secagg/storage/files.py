"""Durable file replacement."""

import os
import tempfile
from pathlib import Path

from secagg.protocol.wire import BytesLike

TEMPORARY_SUFFIX = ".tmp"


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_durably(path: Path, data: BytesLike, mode: int = 0o600) -> None:
    """Replace `path` atomically. After a crash it holds either the old or the new bytes."""
    descriptor, temporary_name = tempfile.mkstemp(TEMPORARY_SUFFIX, ".", path.parent)
    try:
        with open(descriptor, "wb") as file:
            os.fchmod(descriptor, mode)
            file.write(data)
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_name, path)
    except BaseException:
        Path(temporary_name).unlink(missing_ok=True)
        raise
    sync_directory(path.parent)
