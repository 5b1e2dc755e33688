"""Immutable files named by their digest: `ATTEMPT/DIGEST` under one directory.

Invariant: a file gets its name only after its bytes are fsynced, and is read only after its digest
was verified. Every process of a node opens the same directory.
"""

import asyncio
import contextlib
import fcntl
import logging
import mmap
import os
import shutil
import tempfile
import time
from collections.abc import AsyncIterator, Collection, Iterable, Mapping
from pathlib import Path
from types import TracebackType
from typing import Self
from weakref import WeakValueDictionary

from blake3 import blake3

from secagg.errors import ProtocolError
from secagg.protocol.wire import BlobRef, BytesLike, compute_digest, create_blob_ref
from secagg.storage.files import TEMPORARY_SUFFIX, start_writeback, sync_directory, write_durably

logger = logging.getLogger(__name__)

VERIFICATION_VALID_SECONDS = 60.0
MAX_VERIFICATION_COUNT = 1024
_HASH_WINDOW_BYTES = 16 * 2**20
_FileKey = tuple[bytes, int, int, int]


def map_file(path: Path) -> memoryview:
    """Return the file's bytes, read-only. The mapping ends with the last reference to it."""
    with path.open("rb") as file:
        if os.fstat(file.fileno()).st_size == 0:
            return memoryview(b"")
        return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))


def _compute_mapped_digest(data: memoryview) -> bytes:
    """Hash a result of `map_file` without leaving its pages in this process's resident set."""
    if len(data) <= _HASH_WINDOW_BYTES or not isinstance(data.obj, mmap.mmap):
        return compute_digest(data)
    hasher = blake3(max_threads=4)
    for start in range(0, len(data), _HASH_WINDOW_BYTES):
        hasher.update(data[start : start + _HASH_WINDOW_BYTES])
        data.obj.madvise(mmap.MADV_DONTNEED, start, _HASH_WINDOW_BYTES)
    return hasher.digest()


class BlobWriter:
    """Writes one blob in pieces. Leaving the context without `commit` discards it.

    Bytes that do not match `expected_digest` are refused. Without one, any bytes are stored.
    """

    def __init__(self, directory: Path, attempt: int, expected_digest: bytes | None) -> None:
        self._directory, self._attempt = directory / str(attempt), attempt
        self._expected_digest = expected_digest
        self._directory.mkdir(parents=True, exist_ok=True)
        descriptor, name = tempfile.mkstemp(TEMPORARY_SUFFIX, ".", self._directory)
        self._temporary_path = Path(name)
        self._file = open(descriptor, "wb")  # noqa: SIM115 - closed by __exit__
        fcntl.flock(descriptor, fcntl.LOCK_EX)  # Protects the file from `prune_attempt`.
        self._hasher = blake3()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: object, traceback: TracebackType | None) -> None:
        self._temporary_path.unlink(missing_ok=True)
        self._file.close()

    def write_chunks(self, chunks: Iterable[BytesLike]) -> None:
        """Write-back starts at once, so that the fsync waits only for the last chunks."""
        for chunk in chunks:
            self._hasher.update(chunk)
            self._file.write(chunk)
        self._file.flush()
        start_writeback(self._file.fileno())

    def commit(self) -> BlobRef:
        blob = self.commit_content()
        sync_directory(self._directory)
        sync_directory(self._directory.parent)
        return blob

    def commit_content(self) -> BlobRef:
        """The file's name is durable only after its two parent directories are fsynced."""
        blob = BlobRef(self._attempt, self._hasher.digest(), self._file.tell())
        if self._expected_digest is not None and self._expected_digest != blob.digest:
            raise ProtocolError(f"received bytes do not match blob {self._expected_digest.hex()}")
        os.fsync(self._file.fileno())
        os.replace(self._temporary_path, self._directory / blob.digest.hex())
        return blob


class BlobStore:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._verified_at: dict[_FileKey, float] = {}
        # Concurrent readers share one mapping, and so its page faults.
        self._mappings: WeakValueDictionary[_FileKey, mmap.mmap] = WeakValueDictionary()

    def get_path(self, attempt: int, digest: bytes) -> Path:
        return self.directory / str(attempt) / digest.hex()

    def has_blob(self, blob: BlobRef) -> bool:
        """Whether a file of the right size exists. Its content is not verified."""
        try:
            return self.get_path(blob.attempt, blob.digest).stat().st_size == blob.size
        except FileNotFoundError:
            return False

    def create_writer(self, attempt: int, expected_digest: bytes | None) -> BlobWriter:
        return BlobWriter(self.directory, attempt, expected_digest)

    def write_blob(self, attempt: int, data: BytesLike) -> BlobRef:
        blob = create_blob_ref(attempt, data)
        self.write_known_blob(blob, data)
        return blob

    def write_known_blob(self, blob: BlobRef, data: BytesLike) -> None:
        """`blob` must have been computed from `data`."""
        path = self.get_path(blob.attempt, blob.digest)
        path.parent.mkdir(parents=True, exist_ok=True)
        write_durably(path, data)
        sync_directory(self.directory)

    def read_unverified_blobs(self, blobs: list[BlobRef]) -> list[bytes]:
        """For a peer, which verifies the digests. An unreadable file yields no bytes."""
        contents = [b""] * len(blobs)
        for index, blob in enumerate(blobs):
            with contextlib.suppress(OSError):
                contents[index] = self.get_path(blob.attempt, blob.digest).read_bytes()
        return contents

    def write_matching_blobs(self, contents: Mapping[BlobRef, bytes]) -> list[BlobRef]:
        """Return the blobs whose bytes have another digest. The others are durable.

        All files are written before the first fsync, so that they share journal commits.
        """
        valid = {blob for blob, data in contents.items() if compute_digest(data) == blob.digest}
        with contextlib.ExitStack() as stack:
            writers = {
                blob: stack.enter_context(self.create_writer(blob.attempt, blob.digest))
                for blob in valid
            }
            for blob, writer in writers.items():
                writer.write_chunks([contents[blob]])
            for writer in writers.values():
                writer.commit_content()
        for attempt in {blob.attempt for blob in valid}:
            sync_directory(self.directory / str(attempt))
        sync_directory(self.directory)
        return [blob for blob in contents if blob not in valid]

    @contextlib.asynccontextmanager
    async def lock_blob(self, blob: BlobRef) -> AsyncIterator[None]:
        """Exclude the other processes of this node. The lock ends with its holder."""
        path = self.get_path(blob.attempt, blob.digest).with_suffix(".lock")
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            while True:
                try:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                except BlockingIOError:
                    await asyncio.sleep(0.005)
            try:
                yield
            finally:
                path.unlink(missing_ok=True)

    def read_blob(self, attempt: int, digest: bytes) -> memoryview | None:
        """Return the verified bytes, or None if missing. A corrupt file is renamed."""
        path = self.get_path(attempt, digest)
        try:
            status = path.stat()
            key = (digest, status.st_ino, status.st_size, status.st_ctime_ns)
            mapping = self._mappings.get(key)
            data = map_file(path) if mapping is None else memoryview(mapping)
        except FileNotFoundError:
            return None
        if isinstance(data.obj, mmap.mmap):
            self._mappings[key] = data.obj
        now = time.monotonic()
        if now - self._verified_at.get(key, float("-inf")) > VERIFICATION_VALID_SECONDS:
            if _compute_mapped_digest(data) != digest:
                logger.error("blob %s is corrupt; it will be fetched from a peer", path)
                # The damaged copy may be the last one, so it is kept for manual recovery.
                # Another process may have renamed it and stored a correct copy meanwhile.
                with contextlib.suppress(FileNotFoundError):
                    if path.stat().st_ino == status.st_ino:
                        path.replace(path.with_suffix(".corrupt"))
                return None
            if len(self._verified_at) >= MAX_VERIFICATION_COUNT:
                self._verified_at.clear()
            self._verified_at[key] = now
        return data

    def delete_blob(self, blob: BlobRef) -> None:
        self.get_path(blob.attempt, blob.digest).unlink(missing_ok=True)

    def list_attempts(self) -> list[int]:
        if not self.directory.exists():
            return []
        return sorted(int(name) for name in os.listdir(self.directory) if name.isdecimal())

    def prune_attempt(self, attempt: int, kept_digests: Collection[bytes]) -> None:
        """Delete the files of an ended attempt, except those of `kept_digests`."""
        attempt_directory = self.directory / str(attempt)
        if not kept_digests:
            shutil.rmtree(attempt_directory, ignore_errors=True)
            return
        kept_names = {digest.hex() for digest in kept_digests}
        for path in attempt_directory.glob("*"):
            # A temporary file with a live writer may be the repair of a kept blob.
            is_temporary = path.suffix == TEMPORARY_SUFFIX
            if path.stem not in kept_names and not (is_temporary and _is_locked(path)):
                path.unlink(missing_ok=True)


def _is_locked(path: Path) -> bool:
    try:
        with path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    except FileNotFoundError:
        pass
    return False
