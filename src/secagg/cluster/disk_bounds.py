"""Upper bounds on what an etcd directory holds, read without etcd and without the guard state.

The log and the database both store keys verbatim, so a search of their bytes finds every version,
also after a damaged record. It may also find the key of a deleted or uncommitted version.
"""

import re
from collections.abc import Iterator
from pathlib import Path

import msgspec

from secagg.cluster.etcd_database import read_applied_index
from secagg.cluster.etcd_wal import LogPosition, read_log_position
from secagg.protocol.rounds.state import get_version_key

_CHUNK_BYTES = 1 << 20
_FIRST_KEY = get_version_key(0).encode()
_KEY_PREFIX = _FIRST_KEY.rstrip(b"0")
_KEY_PATTERN = re.compile(rb"%b(\d{%d})" % (_KEY_PREFIX, len(_FIRST_KEY) - len(_KEY_PREFIX)))


class DiskBounds(msgspec.Struct, frozen=True):
    max_version: int | None = None
    """None means unknown."""
    log_position: LogPosition | None = None
    applied_index: int = 0
    """Of the database. 0 means unknown."""


def _iterate_versions(path: Path) -> Iterator[int]:
    data = b""
    with path.open("rb") as file:
        while chunk := file.read(_CHUNK_BYTES):
            data = data[-len(_FIRST_KEY) :] + chunk
            yield from map(int, _KEY_PATTERN.findall(data))


def read_disk_bounds(etcd_directory: Path) -> DiskBounds:
    """A failed read raises `OSError`."""
    versions = (
        version
        for name, suffix in (("snap", "db"), ("wal", ".wal"))
        if (etcd_directory / "member" / name).exists()
        for path in (etcd_directory / "member" / name).iterdir()
        if path.name.endswith(suffix)
        for version in _iterate_versions(path)
    )
    return DiskBounds(
        max(versions, default=None),
        read_log_position(etcd_directory),
        read_applied_index(etcd_directory),
    )
