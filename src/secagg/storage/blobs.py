"""Immutable files named by their digest: `ATTEMPT/DIGEST` under one directory.

Invariant: a file gets its name only after its bytes are fsynced, and a reader gets only private
copies that were verified after the read. Every process of a node opens the same directory.
"""

import asyncio
import contextlib
import errno
import fcntl
import io
import logging
import os
import re
import shutil
import tempfile
import threading
from collections.abc import AsyncIterator, Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from types import TracebackType
from typing import Self

import numpy as np
from blake3 import blake3
from xxhash import xxh3_64_intdigest

from secagg.concurrency import get_monotonic_time, run_in_thread_to_completion
from secagg.errors import ProtocolError, UnavailableError
from secagg.protocol.wire import DIGEST_BYTES, BlobRef, BytesLike, compute_digest, create_blob_ref
from secagg.storage.files import (
    TEMPORARY_SUFFIX,
    create_directory,
    evict_cached_pages,
    start_writeback,
    sync_directory,
    sync_parents,
    write_durably,
)

logger = logging.getLogger(__name__)

PUBLISHED_SUFFIX = ".published"
_LOCK_SUFFIX = ".lock"
CORRUPT_SUFFIX = ".corrupt"
_REPAIR_REQUEST_PATTERN = re.compile(r"([0-9]+)-([0-9a-f]{64})\.repair")
_RESOURCE_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
PIECE_BYTES = 2**20
_LOCK_TIMEOUT_SECONDS = 60.0
_PARENT_DEPTH = 4
"""The deepest store is `NODE_DIRECTORY/data/jobs/NAME/blobs`."""
_MAX_READER_COUNT = 1024
_MAX_LARGE_READ_COUNT = 2
"""Dozens of threads that each read and hash a share table would starve the event loop."""


@contextlib.contextmanager
def _suppress_read_error(path: Path) -> Iterator[None]:
    """An unreadable file counts as missing, but stays until a verified copy replaces it."""
    try:
        yield
    except FileNotFoundError:
        pass
    except OSError as error:
        if error.errno in _RESOURCE_ERRNOS:
            raise
        logger.error("cannot read blob %s: %s", path, error.strerror)


def _hash_pieces(file: io.BufferedReader) -> tuple[bytes, list[int]]:
    hasher, checksums = blake3(), []
    while piece := file.read(PIECE_BYTES):
        hasher.update(piece)
        checksums.append(xxh3_64_intdigest(piece))
    return hasher.digest(), checksums


def _get_repair_request_path(blob_path: Path) -> Path:
    return blob_path.parent.with_name(f"{blob_path.parent.name}-{blob_path.name}.repair")


def _request_repair(blob_path: Path) -> None:
    """No fsync is needed: after a restart, the core looks for every file."""
    with contextlib.suppress(OSError):  # The scrub still finds the damage.
        _get_repair_request_path(blob_path).touch()


def _quarantine_file(path: Path, inode: int) -> None:
    """The corrupt copy may be the last one, so it is kept for manual recovery."""
    logger.error("blob %s is corrupt; it will be fetched from a peer", path)
    # Another process may have renamed it and stored a correct copy meanwhile.
    with contextlib.suppress(FileNotFoundError):
        if path.stat().st_ino == inode:
            path.replace(path.with_suffix(CORRUPT_SUFFIX))
            _request_repair(path)


@dataclass
class BlobReader:
    """Reads a blob in constant memory. `checksums` were computed together with its digest."""

    path: Path
    size: int
    checksums: list[int]
    has_failed: bool = False

    def open_file(self) -> io.FileIO:
        """Return a file for `read_cached_piece`."""
        with _suppress_read_error(self.path):
            return self.path.open("rb", buffering=0)
        self.has_failed = True
        raise UnavailableError(f"blob {self.path.name} is missing")

    def read_cached_piece(self, file: io.FileIO, offset: int) -> memoryview | None:
        """Like `read_piece`, but never block. Return None unless the page cache has it intact."""
        if not hasattr(os, "RWF_NOWAIT"):  # A Python built against an old glibc, as conda-forge's.
            return None
        index, skipped_size = divmod(offset, PIECE_BYTES)
        buffer = np.empty(PIECE_BYTES, np.uint8).data
        with contextlib.suppress(OSError):  # Not every file system supports the flag.
            size = os.preadv(file.fileno(), [buffer], index * PIECE_BYTES, os.RWF_NOWAIT)
            if xxh3_64_intdigest(buffer[:size]) == self.checksums[index]:
                return buffer[skipped_size:size]
        return None

    def read_piece(self, offset: int) -> memoryview:
        """Return the verified bytes from `offset` to the next multiple of `PIECE_BYTES`."""
        index, skipped_size = divmod(offset, PIECE_BYTES)
        with _suppress_read_error(self.path), self.path.open("rb", buffering=0) as file:
            piece = os.pread(file.fileno(), PIECE_BYTES, index * PIECE_BYTES)
            if xxh3_64_intdigest(piece) == self.checksums[index]:
                return memoryview(piece)[skipped_size:]
            _quarantine_file(self.path, os.fstat(file.fileno()).st_ino)
        self.has_failed = True
        raise UnavailableError(f"blob {self.path.name} is missing or corrupt at offset={offset}")


class BlobWriter:
    """Writes one blob in pieces. Leaving the context without `commit` discards it.

    Bytes that do not match `expected_digest` are refused. Without one, any bytes are stored.
    """

    def __init__(self, directory: Path, attempt: int, expected_digest: bytes | None) -> None:
        self._directory, self._attempt = directory / str(attempt), attempt
        self.expected_digest = expected_digest
        descriptor, name = tempfile.mkstemp(TEMPORARY_SUFFIX, ".", self._directory)
        self._temporary_path = Path(name)
        self._file = open(descriptor, "wb")  # noqa: SIM115 - see `close`
        fcntl.flock(descriptor, fcntl.LOCK_EX)  # Protects the file from `prune_attempt`.
        self._hasher = blake3()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: object, traceback: TracebackType | None) -> None:
        self.close()

    def close(self) -> None:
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
        if self.expected_digest is not None and self.expected_digest != blob.digest:
            raise ProtocolError(f"received bytes do not match blob {self.expected_digest.hex()}")
        os.fsync(self._file.fileno())
        os.replace(self._temporary_path, self._directory / blob.digest.hex())
        return blob


class BlobStore:
    """Stores immutable files in one local directory, and verifies them by their digests.

    Files are grouped by the attempt that created them, so that `prune_attempt` can delete what an
    ended attempt leaves. Use `BlobReplicator` for the copies on other nodes.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._has_durable_path = False
        self._readers: dict[Path, BlobReader] = {}
        self._large_read_semaphore = threading.Semaphore(_MAX_LARGE_READ_COUNT)

    def get_path(self, attempt: int, digest: bytes) -> Path:
        return self.directory / str(attempt) / digest.hex()

    def has_blob(self, blob: BlobRef) -> bool:
        """Whether a file of the right size exists. Its content is not verified."""
        with _suppress_read_error(path := self.get_path(blob.attempt, blob.digest)):
            return path.stat().st_size == blob.size
        return False

    def get_inode(self, blob: BlobRef) -> int | None:
        """Return a value that changes when the file is replaced, or None if there is no file."""
        with contextlib.suppress(OSError):
            return self.get_path(blob.attempt, blob.digest).stat().st_ino
        return None

    def _create_attempt_directory(self, attempt: int) -> None:
        """Its name is durable after an fsync of `directory`, whose own path is durable at once."""
        create_directory(self.directory)
        if not self._has_durable_path:
            sync_parents(self.directory, _PARENT_DEPTH)
            self._has_durable_path = True
        (self.directory / str(attempt)).mkdir(exist_ok=True)

    def create_writer(self, attempt: int, expected_digest: bytes | None) -> BlobWriter:
        self._create_attempt_directory(attempt)
        return BlobWriter(self.directory, attempt, expected_digest)

    def write_blob(self, attempt: int, data: BytesLike) -> BlobRef:
        blob = create_blob_ref(attempt, data)
        self.write_known_blob(blob, data)
        return blob

    def write_known_blob(self, blob: BlobRef, data: BytesLike) -> None:
        """`blob` must have been computed from `data`."""
        self._create_attempt_directory(blob.attempt)
        write_durably(self.get_path(blob.attempt, blob.digest), data)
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
    async def lock_blob(
        self, blob: BlobRef, timeout_seconds: float = _LOCK_TIMEOUT_SECONDS
    ) -> AsyncIterator[None]:
        """Exclude the other processes of this node. The lock ends with its holder.

        It only saves transfers. After `timeout_seconds`, the body runs without it.
        """
        path = self.get_path(blob.attempt, blob.digest).with_suffix(_LOCK_SUFFIX)
        await asyncio.to_thread(self._create_attempt_directory, blob.attempt)
        async with lock_file(path, timeout_seconds) as is_held:
            try:
                yield
            finally:
                if is_held:
                    await run_in_thread_to_completion(lambda: path.unlink(missing_ok=True))

    def is_blob_locked(self, blob: BlobRef) -> bool:
        return _is_locked(self.get_path(blob.attempt, blob.digest).with_suffix(_LOCK_SUFFIX))

    def read_blob(self, attempt: int, digest: bytes) -> memoryview | None:
        """Return a verified, read-only copy, or None if missing. A corrupt file is renamed."""
        path = self.get_path(attempt, digest)
        with _suppress_read_error(path), path.open("rb") as file:
            size = os.fstat(file.fileno()).st_size
            with self._large_read_semaphore if size > PIECE_BYTES else contextlib.nullcontext():
                # `np.fromfile` would hide a read error behind a short result, which looks corrupt.
                buffer = np.empty(size, np.uint8).data
                data = buffer[: file.readinto(buffer)].toreadonly()
                if compute_digest(data) == digest:
                    return data
            _quarantine_file(path, os.fstat(file.fileno()).st_ino)
        return None

    def verify_blob(self, attempt: int, digest: bytes) -> BlobReader | None:
        """Like `read_blob`, but keep only the checksums of the pieces."""
        path = self.get_path(attempt, digest)
        with _suppress_read_error(path), path.open("rb") as file:
            actual_digest, checksums = _hash_pieces(file)
            if actual_digest == digest:
                return BlobReader(path, file.tell(), checksums)
            _quarantine_file(path, os.fstat(file.fileno()).st_ino)
        return None

    def verify_on_disk(self, attempt: int, digest: bytes) -> BlobReader | None:
        """Like `verify_blob`, but evict the file first: the page cache hides damage on the disk."""
        path = self.get_path(attempt, digest)
        with _suppress_read_error(path), path.open("rb") as file:
            evict_cached_pages(file.fileno())
            return self.verify_blob(attempt, digest)
        return None

    def restore_quarantined_blob(self, blob: BlobRef) -> None:
        """Undo the quarantine of an intact file, of which one read returned wrong bytes."""
        path = self.get_path(blob.attempt, blob.digest)
        quarantined_path = path.with_suffix(CORRUPT_SUFFIX)
        with _suppress_read_error(quarantined_path), quarantined_path.open("rb") as file:
            if _hash_pieces(file)[0] == blob.digest:
                quarantined_path.replace(path)

    def request_repair(self, attempt: int, digest: bytes) -> None:
        """Make this node's core process verify the blob without waiting for the scrub."""
        _request_repair(self.get_path(attempt, digest))

    def list_repair_requests(self) -> list[tuple[int, bytes]]:
        """Return the attempt and the digest of each request."""
        names = os.listdir(self.directory) if self.directory.exists() else []
        matches = filter(None, map(_REPAIR_REQUEST_PATTERN.fullmatch, names))
        return [(int(match[1]), bytes.fromhex(match[2])) for match in matches]

    def delete_repair_request(self, attempt: int, digest: bytes) -> None:
        _get_repair_request_path(self.get_path(attempt, digest)).unlink(missing_ok=True)

    def open_blob(self, attempt: int, digest: bytes) -> BlobReader | None:
        """Like `verify_blob`, but reuse the checksums, which every read compares anyway."""
        path = self.get_path(attempt, digest)
        if (reader := self._readers.get(path)) and not reader.has_failed and os.path.exists(path):
            return reader
        if (reader := self.verify_blob(attempt, digest)) is not None:
            if len(self._readers) >= _MAX_READER_COUNT:
                self._readers.clear()
            self._readers[path] = reader
        return reader

    def delete_blob(self, blob: BlobRef) -> None:
        self.get_path(blob.attempt, blob.digest).unlink(missing_ok=True)

    def list_attempts(self) -> list[int]:
        if not self.directory.exists():
            return []
        return sorted(int(name) for name in os.listdir(self.directory) if name.isdecimal())

    def list_digests(self, attempt: int) -> list[bytes]:
        paths = (self.directory / str(attempt)).glob("[0-9a-f]" * 2 * DIGEST_BYTES)
        return [bytes.fromhex(path.name) for path in paths]

    def mark_published(self, attempt: int, digests: Collection[bytes]) -> None:
        """Exempt the files from `prune_attempt` for ever, even if the store loses their version."""
        paths = (self.get_path(attempt, digest).with_suffix(PUBLISHED_SUFFIX) for digest in digests)
        if new_paths := [path for path in paths if not path.exists()]:
            self._create_attempt_directory(attempt)
            for path in new_paths:
                path.touch()
            sync_directory(new_paths[0].parent)
            sync_directory(self.directory)

    def prune_attempt(self, attempt: int, kept_digests: Collection[bytes]) -> None:
        """Delete the files of an ended attempt, except those of `kept_digests`."""
        attempt_directory = self.directory / str(attempt)
        kept_names = {digest.hex() for digest in kept_digests}
        kept_names.update(path.stem for path in attempt_directory.glob(f"*{PUBLISHED_SUFFIX}"))
        if not kept_names:
            shutil.rmtree(attempt_directory, ignore_errors=True)  # The loop reports what remains.
        for path in attempt_directory.glob("*"):
            # A temporary file or a lock with a live holder may belong to the repair of a kept blob.
            is_transient = path.suffix in (TEMPORARY_SUFFIX, _LOCK_SUFFIX)
            if not (_is_locked(path) if is_transient else path.stem in kept_names):
                try:
                    path.unlink(missing_ok=True)
                except OSError as error:
                    logger.error("cannot delete %s of an ended attempt: %s", path, error.strerror)


def _try_lock(descriptor: int, operation: int) -> bool:
    try:
        fcntl.flock(descriptor, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


@contextlib.asynccontextmanager
async def lock_file(path: Path, timeout_seconds: float) -> AsyncIterator[bool]:
    """Exclude other processes. After `timeout_seconds`, yield False and run without the lock."""
    with await asyncio.to_thread(path.open, "wb") as file:
        deadline = get_monotonic_time() + timeout_seconds
        while not (is_held := _try_lock(file.fileno(), fcntl.LOCK_EX)):
            if get_monotonic_time() >= deadline:
                break
            await asyncio.sleep(0.005)
        yield is_held


def _is_locked(path: Path) -> bool:
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        return not _try_lock(file.fileno(), fcntl.LOCK_SH)
    return False
