"""Uploads on disk until their checkpoint commits: `RUN_SEQUENCE_NUMBER/SLOT.part`.

Invariant: a file is a prefix of its upload, so its size is the offset at which a site resumes.
A site sends the same bytes at an offset every time, so a stale connection, a mirror and a resumed
upload cannot conflict. Nothing is fsynced or trusted: the accumulator verifies the copy that it
adds. Every method blocks. Only the core creates and deletes files.
"""

import contextlib
import io
import logging
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from secagg.protocol.rounds.view import RunView
from secagg.protocol.wire import BytesLike
from secagg.transport.errors import ErrorCode, RequestError

logger = logging.getLogger(__name__)

_SUFFIX = ".part"


@contextlib.contextmanager
def _log_deletion_error(path: Path) -> Iterator[None]:
    """`delete_runs_before` tries again at the start and at the end of each run."""
    try:
        with contextlib.suppress(FileNotFoundError):
            yield
    except OSError as error:
        logger.warning("cannot delete masked uploads at %s: %s", path, error)


def append_to_file(file: io.FileIO, offset: int, data: BytesLike) -> int:
    """Write the part of `data` that lies beyond the end of the file. Return the new size."""
    status = os.fstat(file.fileno())
    if offset > (size := status.st_size) or not status.st_nlink:
        raise RequestError(
            ErrorCode.WRONG_OFFSET, f"the staged file was truncated or deleted at offset={offset}"
        )
    while missing := memoryview(data)[size - offset :]:
        size += os.pwrite(file.fileno(), missing, size)
    return size


class StagedRun:
    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def _get_path(self, slot: int) -> Path:
        return self._directory / f"{slot}{_SUFFIX}"

    def list_sizes(self) -> dict[int, int]:
        paths = self._directory.glob(f"*{_SUFFIX}")
        slots = sorted(int(path.stem) for path in paths if path.stem.isdecimal())
        return {slot: self.get_size(slot) for slot in slots}

    def get_size(self, slot: int) -> int:
        try:
            return self._get_path(slot).stat().st_size
        except FileNotFoundError:
            return 0

    def create_file(self, slot: int) -> int:
        """Return the size, which is not 0 if the file exists."""
        try:
            self._directory.mkdir(parents=True, exist_ok=True)
            self._get_path(slot).touch(0o600)
        except (FileExistsError, FileNotFoundError):  # Another thread is deleting the directory.
            raise RequestError(ErrorCode.UPLOAD_CLOSED, "the run has ended") from None
        return self.get_size(slot)

    def open_file(self, slot: int, offset: int) -> io.FileIO:
        """Raise RequestError if the file is missing or ends before `offset`."""
        with contextlib.suppress(FileNotFoundError):
            if offset <= self.get_size(slot):
                return self._get_path(slot).open("r+b", 0)
        raise RequestError(ErrorCode.WRONG_OFFSET, f"slot={slot} has no file with offset={offset}")

    def append_bytes(self, slot: int, offset: int, data: BytesLike) -> int:
        with self.open_file(slot, offset) as file:
            return append_to_file(file, offset, data)

    def read_into(self, slot: int, offset: int, buffer: memoryview) -> memoryview:
        """Return the filled part of `buffer`, which is shorter if the file ends."""
        with contextlib.suppress(FileNotFoundError), self._get_path(slot).open("rb") as file:
            file.seek(offset)
            return buffer[: file.readinto(buffer)]
        return buffer[:0]

    def delete_file(self, slot: int) -> None:
        with _log_deletion_error(path := self._get_path(slot)):
            path.unlink()


class Staging:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory

    def get_run(self, run: RunView) -> StagedRun:
        """Does not block."""
        return StagedRun(self._directory / str(run.context.descriptor.sequence_number))

    def get_free_size(self) -> int:
        self._directory.mkdir(parents=True, exist_ok=True)
        return shutil.disk_usage(self._directory).free

    def has_capacity(self, byte_count: int) -> bool:
        """Staged uploads count as free space, because a checkpoint deletes them."""
        if (missing_size := byte_count - self.get_free_size()) > 0:
            for path in self._directory.glob("[0-9]*/*"):
                with contextlib.suppress(FileNotFoundError):
                    missing_size -= path.stat().st_size
        return missing_size <= 0

    def probe_directory(self) -> None:
        """List the directory and write an unnamed file, which fails or blocks if uploads would."""
        self._directory.mkdir(parents=True, exist_ok=True)
        list(self._directory.iterdir())
        with tempfile.TemporaryFile(buffering=0, dir=self._directory) as file:
            file.write(b"\0")

    def delete_runs_before(self, sequence_number: int) -> None:
        """Other entries stay, such as the `lost+found` of a dedicated file system."""
        with _log_deletion_error(self._directory):
            for path in self._directory.iterdir():
                if path.name.isdecimal() and int(path.name) < sequence_number:
                    with _log_deletion_error(path):
                        shutil.rmtree(path)
