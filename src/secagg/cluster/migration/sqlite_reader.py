"""Reads a single replica's released store through sqlite3.

Schema 1 has the table `records`. Schema 2 adds its column `checksum`. Schema 3 adds the table
`record_copies`, which repeats every record except those of the attempt log.
"""

import contextlib
import logging
import sqlite3
import zlib
from pathlib import Path

from secagg.cluster.migration.export import DamagedStoreError, StoreCopy

logger = logging.getLogger(__name__)

_CHECKSUM_SCHEMA_VERSION = 2
_COPY_SCHEMA_VERSION = 3


def read_sqlite_copies(path: Path) -> list[StoreCopy]:
    """Return each table's records. `path` must be a copy, because sqlite3 applies its log."""
    with contextlib.closing(sqlite3.connect(path)) as connection:
        try:
            (schema_version,) = connection.execute("PRAGMA user_version").fetchone()
            (object_count,) = connection.execute("SELECT count(*) FROM sqlite_master").fetchone()
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            raise DamagedStoreError(f"sqlite3 cannot open {path.name}: {error}") from None
        if not object_count:
            return [StoreCopy()]
        if not 1 <= schema_version <= _COPY_SCHEMA_VERSION:
            raise DamagedStoreError(
                f"{path.name} has schema_version={schema_version}, expected 1 to "
                f"{_COPY_SCHEMA_VERSION}"
            )
        tables = ["records"] + ["record_copies"] * (schema_version >= _COPY_SCHEMA_VERSION)
        has_checksum = schema_version >= _CHECKSUM_SCHEMA_VERSION
        return [_read_table(connection, table, has_checksum) for table in tables]


def _read_table(connection: sqlite3.Connection, table: str, has_checksum: bool) -> StoreCopy:
    """Scan the table without its index, which has no checksum."""
    copy = StoreCopy()
    query = (
        "SELECT CAST(key AS BLOB), CAST(value AS BLOB), CAST(revision AS INTEGER), "
        f"{'CAST(checksum AS INTEGER)' if has_checksum else 'NULL'} FROM {table} NOT INDEXED"
    )
    try:
        for encoded_key, value, revision, checksum in connection.execute(query):
            key = (encoded_key or b"").decode(errors="replace")
            is_intact = None not in (value, revision) and (
                not has_checksum
                or checksum == zlib.crc32(value, zlib.crc32(f"{revision} {key}".encode()))
            )
            if is_intact:
                copy.records[key] = (revision, value)
            else:
                copy.corrupt_keys.add(key)
    except sqlite3.DatabaseError as error:
        logger.warning("cannot read the table %s of the released store: %s", table, error)
        copy.is_complete = False
    return copy
