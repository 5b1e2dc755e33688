"""Reads the end of a released Raft log from etcd's write-ahead log, without starting etcd.

A frame is a little-endian 64-bit length, a protobuf record and padding to 8 bytes. A record's
CRC-32C continues that of its predecessor. Only the last entries are verified, because etcd discards
a torn end, but refuses to start on any other damage.
"""

import contextlib
import io
from collections import deque
from collections.abc import Iterator
from pathlib import Path

_LENGTH_BITS = 56
_ENTRY_TYPE = 2
_SNAPSHOT_TYPE = 5
_MAX_RECORD_BYTES = 64 << 20
_MAX_TORN_ENTRY_COUNT = 64
_CRC32C_POLYNOMIAL = 0x82F63B78


def read_log_position(etcd_directory: Path) -> tuple[int, int]:
    """Return the term and the index of the last entry, or (0, 0) if none is readable."""
    snapshot_position, previous_checksum = (0, 0), 0
    entries: deque[tuple[bytes, int, int]] = deque(maxlen=_MAX_TORN_ENTRY_COUNT)
    for path in sorted(etcd_directory.glob("member/wal/*.wal")):
        # The unused end of a file, a torn record or a read error ends that file.
        with contextlib.suppress(OSError, ValueError, KeyError):
            for record in _iterate_records(path):
                integers, payload = _parse_message(record)
                if integers[1] == _ENTRY_TYPE:  # It replaces the entries from its index on.
                    entries.append((payload, previous_checksum, integers[2]))
                elif integers[1] == _SNAPSHOT_TYPE:
                    fields, _ = _parse_message(payload)
                    snapshot_position = (fields[2], fields[1])
                previous_checksum = integers[2]
    for payload, previous_checksum, checksum in reversed(entries):
        if payload and _update_crc32c(previous_checksum, payload) == checksum:
            fields, _ = _parse_message(payload)
            return max((fields[2], fields[3]), snapshot_position)
    return snapshot_position


def _update_crc32c(checksum: int, data: bytes) -> int:
    checksum ^= 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (_CRC32C_POLYNOMIAL * (checksum & 1))
    return checksum ^ 0xFFFFFFFF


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
