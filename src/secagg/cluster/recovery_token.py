"""The proof that nobody has continued from a recovery entry, in shared memory.

A snapshot from just after `recover` equals the disk of a recovery that has not been used. So the
entry names every replica as a member. No disk snapshot restores this token, and with it the
recovered replica may name one majority that suffices instead. A missing token is always safe.
"""

import contextlib
import os
from collections.abc import Collection
from pathlib import Path

from secagg.configuration import NodeConfig
from secagg.storage.ledger.entry import EntryId, parse_entry_id

_DIRECTORY = Path("/dev/shm")


class RecoveryToken:
    def __init__(self, config: NodeConfig) -> None:
        self._path = _DIRECTORY / f"secagg-{config.federation_id}-{config.name}"

    def create_file(self, entry_id: EntryId) -> None:
        self.delete_file()
        with contextlib.suppress(OSError):
            self._append_line(str(entry_id), os.O_CREAT | os.O_EXCL)

    def read_file(self) -> tuple[EntryId, tuple[str, ...]] | None:
        """Return the recovery entry and its majority, which is empty until it has been named."""
        with contextlib.suppress(OSError, ValueError):
            if self._path.lstat().st_uid == os.geteuid():  # Every user can create a file there.
                first_word, *names = self._path.read_text().split()
                if entry_id := parse_entry_id(first_word):
                    return entry_id, tuple(names)
        return None

    def name_quorum(self, names: Collection[str]) -> bool:
        """Return whether this is the first call. Two majorities could fork the history."""
        if (content := self.read_file()) is None or content[1]:
            return False
        with contextlib.suppress(OSError):
            self._append_line(" ".join(sorted(names)), os.O_APPEND)
        return True

    def _append_line(self, line: str, flags: int) -> None:
        with open(os.open(self._path, os.O_WRONLY | flags, 0o600), "w") as file:
            file.write(f"{line}\n")

    def delete_file(self) -> None:
        with contextlib.suppress(OSError):
            self._path.unlink()
