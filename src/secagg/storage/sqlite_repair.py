"""Rebuilds an SQLite store whose table or index is damaged. A write to one can delete other rows.

Invariant: a key without an intact row stays, as a record that fails its checksum. Omitting it could
hide the loss of the newest version.
"""

import contextlib
import logging
import os
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from secagg.errors import UnavailableError
from secagg.storage.sqlite_store import (
    COPIED_KEY_CONDITION,
    SCHEMA_VERSION,
    Row,
    compute_checksum,
    open_database,
    write_rows,
)

logger = logging.getLogger(__name__)

_PAGE_SIZE_FIELD, _PAGE_COUNT_FIELD, _USER_VERSION_OFFSET = slice(16, 18), slice(28, 32), 60
"""In SQLite's file header."""
_TABLE_QUERY = """
SELECT rowid, CAST(key AS BLOB), CAST(value AS BLOB), CAST(revision AS INT), CAST(checksum AS INT)
FROM {table} NOT INDEXED
"""
_INDEX_QUERY = "SELECT rowid, CAST(key AS BLOB) FROM {table} ORDER BY key"
_MISMATCH_QUERY = " UNION ALL ".join(
    f"""
    SELECT 1 FROM {source} AS a WHERE ({COPIED_KEY_CONDITION}) AND NOT EXISTS (
        SELECT 1 FROM {target} AS b WHERE b.key = a.key
        AND (b.value, b.revision, b.checksum) IS (a.value, a.revision, a.checksum)
    )
    """
    for source, target in (("records", "record_copies"), ("record_copies", "records"))
)


def is_database_damaged(path: Path) -> bool:
    """Return whether a page or an index is malformed, or a record differs from its copy.

    A missing file or table, a held lock or a failed read is no evidence of damage.
    """
    with (
        contextlib.suppress(sqlite3.OperationalError),
        contextlib.closing(
            sqlite3.connect(f"{path.absolute().as_uri()}?mode=rw", uri=True)
        ) as connection,
    ):
        is_malformed = _read_rows(connection, "PRAGMA integrity_check(1)") != ([("ok",)], True)
        return is_malformed or _read_rows(connection, _MISMATCH_QUERY) != ([], True)
    return False


def _is_schema_usable(path: Path) -> bool:
    """SQLite's integrity check accepts a wrong column name, schema version or read-only flag."""
    with _suppress_damage_errors(), contextlib.closing(open_database(path)) as connection:
        connection.execute(_MISMATCH_QUERY).close()
        connection.execute("UPDATE store SET revision = revision")
        return True
    return False


@contextlib.contextmanager
def _suppress_damage_errors() -> Iterator[None]:
    """An I/O error or a full disk still raises."""
    try:
        yield
    except sqlite3.OperationalError as error:
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR)
        if code not in (sqlite3.SQLITE_ERROR, sqlite3.SQLITE_READONLY):
            raise
    except (sqlite3.DatabaseError, UnicodeDecodeError):
        pass


def _correct_schema_version(path: Path) -> None:
    """Undo one flipped bit, which `open_database` would attribute to another release."""
    with path.open("r+b") as file:
        data = os.pread(file.fileno(), 4, _USER_VERSION_OFFSET)
        version = int.from_bytes(data)
        if version > SCHEMA_VERSION and (version ^ SCHEMA_VERSION).bit_count() == 1:
            os.pwrite(file.fileno(), SCHEMA_VERSION.to_bytes(4), _USER_VERSION_OFFSET)


def _replace_schema_page(path: Path, template_path: Path) -> None:
    """`records` and its index have the same root pages in every store. `record_copies` does not."""
    template = template_path.read_bytes()
    page = bytearray(template[: int.from_bytes(template[_PAGE_SIZE_FIELD])])
    page[_PAGE_COUNT_FIELD] = bytes(4)  # SQLite then derives it from the file size.
    with path.open("r+b") as file:
        file.write(page)


def repair_database(path: Path, *, is_recovery: bool = False) -> None:
    """Replace `path` if it is damaged. It must be a private copy.

    Only with `is_recovery` may the result omit keys, and only those that have no second copy.
    """
    if not path.exists():
        return
    new_path = path.with_name(f"repaired-{path.name}")
    try:
        if is_recovery:
            _correct_schema_version(path)
        if not is_database_damaged(path) and (not is_recovery or _is_schema_usable(path)):
            return
        open_database(new_path).close()
        rows = _collect_records(path, new_path, is_recovery)
        with contextlib.closing(open_database(new_path)) as target, target:
            target.execute("BEGIN")
            write_rows(target, rows)
            target.execute("UPDATE store SET revision = ?", (max([1, *(row[2] for row in rows)]),))
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
        command = "restore" if is_recovery else "coordinator recover"
        raise UnavailableError(
            f"cannot read {path.name}, and nothing was changed: {error}; run `secagg {command}`"
        ) from error
    new_path.with_suffix(".lock").unlink()
    new_path.replace(path)


def _read_rows(
    connection: sqlite3.Connection, query: str, *parameters: int
) -> tuple[list[Any], bool]:
    """Return the rows before the first damaged page, and whether those are all."""
    rows: list[Any] = []
    try:
        rows.extend(connection.execute(query, parameters))
    except sqlite3.OperationalError:
        raise
    except (sqlite3.DatabaseError, UnicodeDecodeError):  # A message may quote a damaged schema.
        return rows, False
    return rows, True


def _collect_records(path: Path, template_path: Path, is_recovery: bool) -> list[Row]:
    copies: dict[str, Row] = {}
    has_all_copies = False
    with _suppress_damage_errors(), contextlib.closing(open_database(path)) as connection:
        copies, has_all_copies = _collect_table(connection, "record_copies")
    _replace_schema_page(path, template_path)
    with contextlib.closing(open_database(path)) as connection:
        records, has_all_keys = _collect_table(connection, "records")
    if not has_all_keys:
        if not (is_recovery and has_all_copies):
            raise sqlite3.DatabaseError("both the table and its index are damaged")
        logger.warning("the attempt log in %s is damaged and loses records", path.name)
        records = copies | records
    if not has_all_copies and all(row[3] is None for row in records.values()):
        raise sqlite3.DatabaseError("no record has a valid checksum")  # As in schema version 1.
    for key, row in copies.items():
        # The placeholder of a corrupt row has no checksum, and a revision below that of any commit.
        if row[3] is not None and (key not in records or row[2] > records[key][2]):
            records[key] = row
    return list(records.values())


def _collect_table(connection: sqlite3.Connection, table: str) -> tuple[dict[str, Row], bool]:
    """Return the rows by key, and whether no key is missing.

    The table and the index each name every row, so either makes up for the other.
    """
    table_query = _TABLE_QUERY.format(table=table)
    table_rows, is_table_complete = _read_rows(connection, table_query)
    index_rows, is_index_complete = _read_rows(connection, _INDEX_QUERY.format(table=table))
    index_keys = dict(index_rows)
    for row_id in index_keys.keys() - {row[0] for row in table_rows}:
        table_rows += _read_rows(connection, f"{table_query} WHERE rowid = ?", row_id)[0]

    records: dict[str, Row] = {}
    intact_row_ids = set()
    for row_id, table_key, value, revision, checksum in table_rows:
        for key in map(_decode_key, (table_key, index_keys.get(row_id))):
            if value is not None and checksum == compute_checksum(key, value, revision):
                intact_row_ids.add(row_id)
                if key not in records or revision > records[key][2]:
                    records[key] = (key, value, revision, checksum)
    unindexed_rows = [row[:2] for row in table_rows if row[0] not in index_keys]
    for row_id, encoded_key in index_rows + unindexed_rows:
        if row_id not in intact_row_ids and (key := _decode_key(encoded_key)):
            records.setdefault(key, (key, b"", 1, None))
    return records, is_table_complete or is_index_complete


def _decode_key(encoded_key: bytes | None) -> str:
    return (encoded_key or b"").decode(errors="replace")
