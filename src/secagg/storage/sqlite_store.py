"""The store of a single replica, on SQLite. Several processes may open the same file.

No peer can replace a corrupt record, so all but those of the attempt log are also in the table
`record_copies`, which shares no page with `records`. Only `sqlite_repair` reads it.
"""

import asyncio
import fcntl
import sqlite3
import zlib
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.rounds.state import get_attempt_key
from secagg.storage.store import ChecksumError, Record, create_conflict_error, validate_transaction

SCHEMA_VERSION = 3
LOCK_TIMEOUT_SECONDS = 30

_UNCOPIED_KEY_PREFIXES = (get_attempt_key(0).rstrip("0"),)
"""The attempt log is large, and holds the effect of no confirmed command."""
COPIED_KEY_CONDITION = " AND ".join(f"key NOT GLOB '{item}*'" for item in _UNCOPIED_KEY_PREFIXES)

_FIRST_SCHEMA = """
BEGIN IMMEDIATE;
CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE TABLE store (revision INTEGER NOT NULL);
INSERT INTO store VALUES (1);
PRAGMA user_version = 1;
COMMIT;
"""
_CHECKSUM_MIGRATION = """
BEGIN IMMEDIATE;
ALTER TABLE records ADD COLUMN checksum INTEGER;
UPDATE records SET checksum = compute_checksum(key, value, revision);
PRAGMA user_version = 2;
COMMIT;
"""
_COPY_MIGRATION = f"""
BEGIN IMMEDIATE;
CREATE TABLE record_copies (key TEXT PRIMARY KEY, value BLOB, revision INTEGER, checksum INTEGER);
INSERT OR REPLACE INTO record_copies SELECT * FROM records NOT INDEXED WHERE {COPIED_KEY_CONDITION};
PRAGMA user_version = 3;
COMMIT;
"""

ResultT = TypeVar("ResultT")
Row = tuple[str, bytes, int, int | None]
"""The key, the value, the revision and the checksum."""


def compute_checksum(key: str, value: bytes, revision: int) -> int:
    """SQLite has no checksums of its own."""
    return zlib.crc32(value, zlib.crc32(f"{revision} {key}".encode()))


def open_database(path: Path) -> sqlite3.Connection:
    path.parent.mkdir(parents=True, exist_ok=True)
    # Changing journal_mode ignores the busy timeout, so concurrent openers need their own lock.
    with path.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        connection = sqlite3.connect(path, timeout=LOCK_TIMEOUT_SECONDS, isolation_level=None)
        try:
            connection.execute("PRAGMA journal_mode = WAL")
            connection.execute("PRAGMA synchronous = FULL")
            (schema_version,) = connection.execute("PRAGMA user_version").fetchone()
            if schema_version == 0:
                connection.executescript(_FIRST_SCHEMA)
            if schema_version in (0, 1):
                connection.create_function("compute_checksum", 3, compute_checksum)
                connection.executescript(_CHECKSUM_MIGRATION)
            if schema_version in (0, 1, 2):
                connection.executescript(_COPY_MIGRATION)
            elif schema_version != SCHEMA_VERSION:
                raise ConfigurationError(
                    f"{path} has schema_version={schema_version}, expected {SCHEMA_VERSION}; "
                    "upgrade secagg"
                )
        except BaseException:
            connection.close()
            raise
    return connection


def write_rows(connection: sqlite3.Connection, rows: Sequence[Row]) -> None:
    """The caller must have begun a transaction."""
    copies = [row for row in rows if not row[0].startswith(_UNCOPIED_KEY_PREFIXES)]
    connection.executemany("INSERT OR REPLACE INTO records VALUES (?, ?, ?, ?)", rows)
    connection.executemany("INSERT OR REPLACE INTO record_copies VALUES (?, ?, ?, ?)", copies)


class _ConnectionThread:
    """A connection that is opened and used on one dedicated thread."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None
        self._executor = ThreadPoolExecutor(1, "sqlite")

    async def run_operation(self, operation: Callable[[sqlite3.Connection], ResultT]) -> ResultT:
        def run_on_thread() -> ResultT:
            try:
                self._connection = self._connection or open_database(self._path)
                with self._connection:
                    return operation(self._connection)
            except (sqlite3.DatabaseError, OSError) as error:
                raise UnavailableError(f"cannot use the store {self._path}: {error}") from error

        return await asyncio.wrap_future(self._executor.submit(run_on_thread))

    async def close(self) -> None:
        def close_on_thread() -> None:
            if self._connection is not None:
                self._connection.close()

        await asyncio.wrap_future(self._executor.submit(close_on_thread))
        self._executor.shutdown(wait=False)


class SqliteStore:
    """Implements `Store`. Reads have their own connection, so they never wait for an fsync."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._reader = _ConnectionThread(path)
        self._writer = _ConnectionThread(path)

    async def get(self, key: str, *, linearizable: bool = True) -> Record | None:
        records = await self._select_records("key = ?", key)
        return records[0] if records else None

    async def list_range(
        self, start: str, end: str, *, limit: int, linearizable: bool = True
    ) -> list[Record]:
        return await self._select_records(
            "key >= ? AND key < ? ORDER BY key LIMIT ?", start, end, max(limit, 0)
        )

    async def _select_records(self, condition: str, *parameters: str | int) -> list[Record]:
        query = (
            f"SELECT key, CAST(value AS BLOB), revision, checksum FROM records WHERE {condition}"
        )
        return await self._reader.run_operation(
            lambda connection: [
                self._decode_row(*row) for row in connection.execute(query, parameters)
            ]
        )

    def _decode_row(self, key: str, value: bytes | None, revision: int, checksum: int) -> Record:
        if value is None or checksum != compute_checksum(key, value, revision):
            raise ChecksumError(
                f"the record of key={key!r} in {self._path} does not match its checksum; "
                "restart the replica, which repairs most records from their copies. If the "
                "error remains and a backup has that record, run `secagg backup` on it, and then "
                "restore it. Otherwise stop the replica and run `secagg coordinator recover`",
                key,
                value or b"",
            )
        return Record(key, value, revision)

    async def commit(
        self,
        expected_revisions: Mapping[str, int],
        puts: Mapping[str, bytes],
        deletes: Sequence[str] = (),
    ) -> int:
        validate_transaction(expected_revisions, puts, deletes)

        def apply_transaction(connection: sqlite3.Connection) -> int:
            connection.execute("BEGIN IMMEDIATE")
            for key, expected_revision in expected_revisions.items():
                rows = connection.execute("SELECT revision FROM records WHERE key = ?", (key,))
                if (rows.fetchone() or (0,))[0] != expected_revision:
                    raise create_conflict_error(expected_revisions)
            revision: int = connection.execute("SELECT revision + 1 FROM store").fetchone()[0]
            connection.execute("UPDATE store SET revision = ?", (revision,))
            write_rows(
                connection,
                [
                    (key, value, revision, compute_checksum(key, value, revision))
                    for key, value in puts.items()
                ],
            )
            for table in ("records", "record_copies"):
                connection.executemany(
                    f"DELETE FROM {table} WHERE key = ?", [(key,) for key in deletes]
                )
            connection.commit()
            # SQLite silently drops its log from the first damaged frame on, so none may stay there.
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            return revision

        return await self._writer.run_operation(apply_transaction)

    async def close(self) -> None:
        await self._reader.close()
        await self._writer.close()
