"""Writes one request's body to a staged upload."""

import asyncio
import contextlib
import fcntl
import os
import secrets
from collections.abc import Callable
from pathlib import Path
from typing import Self

import aiohttp

from secagg.coordinator.staging import StagedUpload
from secagg.protocol.settings import Settings
from secagg.transport.errors import ErrorCode, RequestError

_CHECK_SECONDS = 0.25
_SPARE_FILE_FRACTION = 0.015
"""Of `round_seconds`: the most progress that a spare file can hide from mirroring and resuming."""


def _open_spare_file(directory: Path) -> tuple[Path, int]:
    """A spare file is free if no writer locks it and no complete upload links to it."""
    directory.mkdir(parents=True, exist_ok=True)
    for path in directory.iterdir():
        with contextlib.suppress(FileNotFoundError):
            descriptor = os.open(path, os.O_RDWR)
            with contextlib.suppress(BlockingIOError, FileNotFoundError):
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                if os.fstat(descriptor).st_nlink == 1 and path.exists():
                    return path, descriptor
            os.close(descriptor)
    # It gets its name in the directory only once it is locked.
    path = directory / secrets.token_hex(8)
    new_path = directory.parent / f"{path.name}.new"
    descriptor = os.open(new_path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    new_path.rename(path)
    return path, descriptor


class UploadWriter:
    """With `may_reuse_file`, a new upload first overwrites the file of a committed one.

    That costs half the CPU of filling fresh page cache. The file's size then says nothing about
    progress, so an upload that breaks or lasts long is cut to size and becomes the partial file.
    """

    def __init__(self, upload: StagedUpload, offset: int, *, may_reuse_file: bool = False) -> None:
        self._upload, self._offset = upload, offset
        self._spare_path: Path | None = None
        if may_reuse_file and offset == 0:
            self._spare_path, self._descriptor = _open_spare_file(upload.spare_directory)
        else:
            self._descriptor = upload.open_partial()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        with contextlib.suppress(OSError, RequestError):
            self._convert_spare_file()
        os.close(self._descriptor)

    def _convert_spare_file(self) -> None:
        spare_path, self._spare_path = self._spare_path, None
        if spare_path is not None:
            if (self._upload.get_size() or 0) > self._offset:
                raise RequestError(ErrorCode.WRONG_OFFSET, "another connection has sent more")
            os.ftruncate(self._descriptor, self._offset)
            spare_path.replace(self._upload.partial_path)

    async def write_stream(
        self,
        stream: aiohttp.StreamReader,
        settings: Settings,
        is_open: Callable[[], object],
        on_chunk: Callable[[bytes], None] = lambda chunk: None,
    ) -> None:
        if os.fstat(self._descriptor).st_size < self._offset:
            raise RequestError(ErrorCode.WRONG_OFFSET, "offset is beyond the staged bytes")
        loop, stall_seconds = asyncio.get_running_loop(), 2 * settings.silence_seconds
        checked_at = loop.time()
        convert_at = checked_at + _SPARE_FILE_FRACTION * settings.round_seconds
        async with asyncio.timeout(stall_seconds) as timeout:
            async for chunk in stream.iter_any():
                on_chunk(chunk)
                remaining = memoryview(chunk)
                while remaining:
                    size = os.pwrite(self._descriptor, remaining, self._offset)
                    remaining, self._offset = remaining[size:], self._offset + size
                if (now := loop.time()) > checked_at + _CHECK_SECONDS:
                    checked_at = now
                    timeout.reschedule(now + stall_seconds)
                    if not is_open():
                        raise RequestError(ErrorCode.UPLOAD_CLOSED, "the upload phase has closed")
                    if now > convert_at:
                        self._convert_spare_file()

    def mark_complete(self) -> None:
        spare_path, self._spare_path = self._spare_path, None
        # Another connection of the site may have completed the upload first.
        with contextlib.suppress(FileExistsError, FileNotFoundError):
            if spare_path is None:
                self._upload.partial_path.replace(self._upload.complete_path)
            else:
                os.ftruncate(self._descriptor, self._offset)
                os.link(spare_path, self._upload.complete_path)
                self._upload.partial_path.unlink()

    def discard(self) -> None:
        self._spare_path = None
        self._upload.partial_path.unlink(missing_ok=True)
