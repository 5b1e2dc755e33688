"""The members that an override has had, in shared memory, which no disk snapshot restores.

A snapshot from just after an override equals the disk of an override that nobody has joined. This
record distinguishes them. Invariant: while it exists, it names every replica that the chosen one
has recorded in that generation. A missing record is safe: the start then requires every replica.
"""

import contextlib
import os
from collections.abc import Collection
from pathlib import Path

from secagg.configuration import NodeConfig

_DIRECTORY = Path("/dev/shm")


class OverrideRecord:
    def __init__(self, config: NodeConfig, generation: int) -> None:
        self._name = config.name
        self._path = _DIRECTORY / f"secagg-{config.federation_id}-{config.name}-{generation}"

    def create_file(self) -> None:
        with contextlib.suppress(OSError):
            self._path.touch(0o600, exist_ok=False)

    def _is_own_file(self) -> bool:
        """Every user can create a file in the directory."""
        try:
            return self._path.lstat().st_uid == os.geteuid()
        except OSError:
            return False

    def read_names(self) -> frozenset[str]:
        """Return an empty set if the record is missing."""
        with contextlib.suppress(OSError):
            if self._is_own_file():
                return frozenset((self._name, *self._path.read_text().split()))
        return frozenset()

    def add_names(self, names: Collection[str]) -> None:
        """Raise `OSError` if the record can be neither extended nor deleted."""
        if not self._is_own_file():
            return
        try:
            new_names = set(names) - self.read_names()
            with open(os.open(self._path, os.O_WRONLY | os.O_APPEND), "w") as file:
                file.writelines(f"{name}\n" for name in new_names)
        except OSError:
            self._path.unlink(missing_ok=True)

    def delete_file(self) -> None:
        if self._is_own_file():
            self._path.unlink(missing_ok=True)
