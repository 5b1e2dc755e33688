"""Uploads until their checkpoint commits: in a buffer, or in `RUN_SEQUENCE_NUMBER/SLOT.part`.

A buffer of the node's `UploadMemory` behaves like the file that it replaces.
Invariant: a file is a prefix of its upload, so its size is the offset at which a site resumes.
A site sends the same bytes at an offset every time, so a stale connection, a mirror and a resumed
upload cannot conflict. Nothing is fsynced or trusted: the accumulator verifies the copy that it
adds. Every synchronous method blocks. Only the core creates and deletes files.
"""

import contextlib
import functools
import io
import logging
import os
import shutil
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path

from xxhash import xxh3_64_intdigest

from secagg.concurrency import ThreadBatcher, open_in_thread
from secagg.coordinator.ingest.upload_memory import BufferKey, UploadBuffer, UploadMemory
from secagg.protocol.rounds.view import RunView
from secagg.protocol.wire import BytesLike
from secagg.transport.errors import ErrorCode, RequestError

logger = logging.getLogger(__name__)

_SUFFIX = ".part"

Appender = Callable[[int, BytesLike], Awaitable[int]]
"""Like `append_to_file`, for one upload."""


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


def _get_directory_id(directory: Path) -> int:
    return xxh3_64_intdigest(os.fsencode(directory)) | 1


class StagedRun:
    """The staged uploads of one run, by slot, whether they are in files or in shared memory.

    The core creates and deletes them, and workers append the sites' bytes. Each is a prefix of its
    upload, and is unverified.
    """

    def __init__(
        self,
        directory: Path,
        memory: UploadMemory | None = None,
        writes: ThreadBatcher | None = None,
    ) -> None:
        """The name of `directory` is the run's sequence number."""
        self._writes = writes or ThreadBatcher()
        self._directory, self._memory = directory, memory or UploadMemory()
        self._directory_id = _get_directory_id(directory.parent)

    def _get_key(self, slot: int) -> BufferKey:
        name = self._directory.name
        return BufferKey(self._directory_id, int(name) if name.isdecimal() else 0, slot)

    def find_buffer(self, slot: int) -> UploadBuffer | None:
        """Does not block."""
        return self._memory.find_buffer(self._get_key(slot))

    def _get_path(self, slot: int) -> Path:
        return self._directory / f"{slot}{_SUFFIX}"

    def list_sizes(self) -> dict[int, int]:
        paths = self._directory.glob(f"*{_SUFFIX}")
        slots = {int(path.stem) for path in paths if path.stem.isdecimal()}
        slots.update(key.slot for key in self._memory.list_keys() if key == self._get_key(key.slot))
        return {slot: self.get_size(slot) for slot in sorted(slots)}

    def get_size(self, slot: int) -> int:
        if buffer := self.find_buffer(slot):
            return buffer.get_size()
        try:
            return self._get_path(slot).stat().st_size
        except FileNotFoundError:
            return 0

    def create_buffer(self, slot: int, size: int, capacity_fraction: float) -> bool:
        """Return False if the upload has no file, and that part of the memory is too full."""
        return self._get_path(slot).exists() or self._memory.assign_buffer(
            self._get_key(slot), size, capacity_fraction
        )

    def create_file(self, slot: int) -> int:
        """Return the size, which is not 0 if the file exists."""
        if buffer := self.find_buffer(slot):
            return buffer.get_size()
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

    def open_reader(self, slot: int) -> UploadBuffer | io.FileIO:
        return self.find_buffer(slot) or self.open_file(slot, 0)

    @contextlib.asynccontextmanager
    async def open_appender(self, slot: int, offset: int) -> AsyncIterator[Appender]:
        """Only a file's writes run in a thread, because a stalled disk would stop the loop."""
        if (buffer := self.find_buffer(slot)) is not None:

            async def append_to_buffer(offset: int, data: BytesLike) -> int:
                return buffer.append_bytes(offset, data)

            yield append_to_buffer
        else:
            async with open_in_thread(functools.partial(self.open_file, slot, offset)) as file:
                yield lambda offset, data: self._writes.run_to_completion(
                    functools.partial(append_to_file, file, offset, data)
                )

    def append_bytes(self, slot: int, offset: int, data: BytesLike) -> int:
        if buffer := self.find_buffer(slot):
            return buffer.append_bytes(offset, data)
        with self.open_file(slot, offset) as file:
            return append_to_file(file, offset, data)

    def read_into(self, slot: int, offset: int, buffer: memoryview) -> memoryview:
        """Return the filled part of `buffer`, which is shorter if the file ends."""
        if upload_buffer := self.find_buffer(slot):
            return upload_buffer.read_into(offset, buffer)
        with contextlib.suppress(FileNotFoundError), self._get_path(slot).open("rb") as file:
            file.seek(offset)
            return buffer[: file.readinto(buffer)]
        return buffer[:0]

    def delete_file(self, slot: int) -> None:
        if self.find_buffer(slot):
            self._memory.free_buffers(self._get_key(slot).__eq__)
        with _log_deletion_error(path := self._get_path(slot)):
            path.unlink()


class Staging:
    def __init__(self, directory: Path, memory: UploadMemory | None = None) -> None:
        """Several directories may share the node's `memory`."""
        self._directory, self.memory = directory, memory or UploadMemory()
        self._writes = ThreadBatcher()

    def get_run(self, run: RunView) -> StagedRun:
        """Does not block."""
        sequence_number = run.context.descriptor.sequence_number
        return StagedRun(self._directory / str(sequence_number), self.memory, self._writes)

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
        directory_id = _get_directory_id(self._directory)
        self.memory.free_buffers(
            lambda key: key.directory_id == directory_id and key.sequence_number < sequence_number
        )
        with _log_deletion_error(self._directory):
            for path in self._directory.iterdir():
                if path.name.isdecimal() and int(path.name) < sequence_number:
                    with _log_deletion_error(path):
                        shutil.rmtree(path)
