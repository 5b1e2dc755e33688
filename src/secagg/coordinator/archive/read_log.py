"""One replica's durable record of what it has read back from each destination, for one job.

Invariant: a destination is complete only if this replica has read every archived group from it,
and has since read intact every file that failed. A lost record only causes another read.
"""

import asyncio
import contextlib
import time
from collections.abc import Collection, Iterable
from pathlib import Path

import msgspec

from secagg.errors import SecaggError
from secagg.protocol.archive import GROUP_SIZE
from secagg.protocol.wire import BlobRef, decode, encode
from secagg.storage.files import read_state_file, write_state_file


class Suspect(msgspec.Struct, frozen=True):
    """A file that is not known to be intact in the destinations with these `urls`."""

    blob: BlobRef
    version: int
    urls: frozenset[str]


class _Content(msgspec.Struct):
    recovery_nonce: bytes
    read_at: dict[str, dict[int, float]]
    suspects: list[Suspect]


class ReadLog:
    def __init__(self, path: Path) -> None:
        self.recovery_nonce: bytes | None = None
        """None before `load_file`."""
        self.read_at: dict[str, dict[int, float]] = {}
        """By URL and group: the Unix time at which the last read of all of its files ended."""
        self.suspects: dict[BlobRef, Suspect] = {}
        self._path = path
        self._stored_data = b""

    async def load_file(self, recovery_nonce: bytes, groups: Collection[int]) -> None:
        """Ignore the file of another history, in which the same groups may have other files."""
        content = None
        with contextlib.suppress(OSError, SecaggError):
            content = decode(await asyncio.to_thread(read_state_file, self._path), _Content)
        self.recovery_nonce, self.read_at, self.suspects = recovery_nonce, {}, {}
        if content is not None and content.recovery_nonce == recovery_nonce:
            self.read_at = content.read_at
            self.suspects = {item.blob: item for item in content.suspects}
        logged_groups = {item.version // GROUP_SIZE for item in self.suspects.values()}
        self.discard_groups(logged_groups.union(*self.read_at.values()).difference(groups))

    async def store_file(self) -> None:
        """After a failed write, delete the file, because it may hide a later finding."""
        content = _Content(self.recovery_nonce or b"", self.read_at, [*self.suspects.values()])
        if (data := encode(content)) == self._stored_data:
            return
        self._stored_data = b""
        try:
            await asyncio.to_thread(write_state_file, self._path, data)
            self._stored_data = data
        except OSError:  # The scrub must continue while the disk is full.
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self._path.unlink)

    def record_read(self, group: int, urls: Iterable[str]) -> None:
        """The files that failed must be suspects already."""
        for url in urls:
            self.read_at.setdefault(url, {})[group] = time.time()

    def get_read_time(self, url: str, group: int) -> float | None:
        return self.read_at.get(url, {}).get(group)

    def discard_read(self, url: str, group: int) -> None:
        self.read_at.get(url, {}).pop(group, None)

    def get_suspect_urls(self, blob: BlobRef) -> frozenset[str]:
        return self.suspects[blob].urls if blob in self.suspects else frozenset()

    def set_suspect_urls(self, blob: BlobRef, version: int, urls: Iterable[str]) -> None:
        if url_set := frozenset(urls):
            self.suspects[blob] = Suspect(blob, version, url_set)
        else:
            self.suspects.pop(blob, None)

    def discard_groups(self, groups: Collection[int]) -> None:
        for group in groups:
            for url in self.read_at:
                self.discard_read(url, group)
        for item in list(self.suspects.values()) if groups else ():
            if item.version // GROUP_SIZE in groups:
                del self.suspects[item.blob]

    def retain_urls(self, urls: Collection[str]) -> None:
        """Nobody scrubs a removed destination, so it starts anew if it returns."""
        self.read_at = {url: times for url, times in self.read_at.items() if url in urls}
        for item in list(self.suspects.values()):
            self.set_suspect_urls(item.blob, item.version, item.urls.intersection(urls))

    def is_complete(self, url: str, groups: Iterable[int]) -> bool:
        is_read = all(self.get_read_time(url, group) is not None for group in groups)
        return is_read and not any(url in item.urls for item in self.suspects.values())
