"""Reads the end of a released Raft log from etcd's write-ahead log, without starting etcd.

A frame is a little-endian 64-bit length, a protobuf record and padding to 8 bytes. The checksums
are left to etcd, which refuses to start on a corrupt log.
"""

import contextlib
import io
from collections.abc import Iterator
from pathlib import Path

_LENGTH_BITS = 56
_ENTRY_TYPE = 2
_SNAPSHOT_TYPE = 5
_MAX_RECORD_BYTES = 64 << 20


def read_log_position(etcd_directory: Path) -> tuple[int, int]:
    """Return the term and the index of the last entry, or (0, 0) if none is readable."""
    entry_position = snapshot_position = (0, 0)
    for path in sorted(etcd_directory.glob("member/wal/*.wal")):
        # The unused end of a file, a torn record or a read error ends that file.
        with contextlib.suppress(OSError, ValueError, KeyError):
            for record in _iterate_records(path):
                integers, payload = _parse_message(record)
                if integers[1] == _ENTRY_TYPE:  # It replaces the entries from its index on.
                    fields, _ = _parse_message(payload)
                    entry_position = (fields[2], fields[3])
                elif integers[1] == _SNAPSHOT_TYPE:
                    fields, _ = _parse_message(payload)
                    snapshot_position = (fields[2], fields[1])
    return max(entry_position, snapshot_position)


def _iterate_records(path: Path) -> Iterator[bytes]:
    with path.open("rb") as file:
        while (size := int.from_bytes(file.read(8), "little") % 2**_LENGTH_BITS) > 0:
            if size > _MAX_RECORD_BYTES or len(record := file.read(size)) < size:
                return
            yield record
            file.read(-size % 8)


def _parse_message(data: bytes) -> tuple[dict[int, int], bytes]:
    """Return the integer fields by number, and the last length-delimited field."""
    stream = io.BytesIO(data)
    integers: dict[int, int] = {}
    payload = b""
    while stream.tell() < len(data):
        field_number, wire_type = divmod(_read_varint(stream), 8)
        value = _read_varint(stream)
        if wire_type == 0:
            integers[field_number] = value
        elif wire_type == 2 and value <= len(data):
            payload = stream.read(value)
        else:
            raise ValueError(f"field_number={field_number} with wire_type={wire_type} is invalid")
    return integers, payload


def _read_varint(stream: io.BytesIO) -> int:
    value = 0
    for shift in range(0, 64, 7):
        [byte] = stream.read(1)  # Raises `ValueError` at the end of the stream.
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value % 2**63
    raise ValueError("a varint exceeds 10 bytes")
