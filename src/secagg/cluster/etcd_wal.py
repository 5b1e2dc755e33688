"""The end of an etcd member's write-ahead log, read without starting the member.

A segment is a sequence of frames: a little-endian 64-bit header (record length in the low 56 bits,
padding length in the next 3), a protobuf `Record{1: type, 2: crc, 3: data}` and the padding.
A zero header marks the preallocated remainder. etcd itself verifies the checksums when it starts.
"""

import mmap
import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

LogPosition = tuple[int, int]
"""The term and the index of the last entry. Raft orders logs by this pair."""

_ENTRY_RECORD, _STATE_RECORD, _SNAPSHOT_RECORD = 2, 3, 5
_HEADER_BYTES = 8
_PREFIX_BYTES = 64
"""The integer fields of a record and of its payload precede their byte fields and fit in this."""


@dataclass
class _LogEnd:
    position: LogPosition | None = None
    snapshot_position: LogPosition = (0, 0)
    term: int = 0
    vote: int = 0
    offset: int = 0
    checksum: int = 0


def _decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while data[offset] & 0x80:
        value |= (data[offset] & 0x7F) << shift
        shift += 7
        offset += 1
    return value | data[offset] << shift, offset + 1


def _encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value])


def _decode_message(data: bytes) -> tuple[dict[int, int], bytes]:
    """Return the leading integer fields, and the first byte field as far as `data` holds it."""
    fields: dict[int, int] = {}
    offset = 0
    while offset < len(data):
        tag = data[offset]
        value, offset = _decode_varint(data, offset + 1)
        if tag & 7:
            return fields, data[offset : offset + value]
        fields[tag >> 3] = value
    return fields, b""


def _encode_integers(*values: int) -> bytes:
    return b"".join(
        bytes([number << 3]) + _encode_varint(value) for number, value in enumerate(values, 1)
    )


def _iterate_frames(segment: mmap.mmap) -> Iterator[tuple[bytes, int]]:
    """Yield the prefix of each record and the offset of the next frame."""
    offset = 0
    while header := int.from_bytes(segment[offset : offset + _HEADER_BYTES], "little"):
        length = header & (1 << 56) - 1
        start = offset + _HEADER_BYTES
        offset = start + length + (header >> 56 & 7)
        if offset > len(segment):
            return
        yield segment[start : start + min(length, _PREFIX_BYTES)], offset


def _scan_segment(path: Path) -> _LogEnd:
    end = _LogEnd()
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as segment:
        for prefix, next_offset in _iterate_frames(segment):
            try:
                record, payload = _decode_message(prefix)
                record_type, checksum = record[1], record[2]
                fields, _ = _decode_message(payload)
                if record_type == _ENTRY_RECORD:
                    end.position = (fields[2], fields[3])
                elif record_type == _STATE_RECORD:
                    end.term, end.vote = fields[1], fields[2]
                elif record_type == _SNAPSHOT_RECORD:
                    end.snapshot_position = (fields[2], fields[1])
            except (IndexError, KeyError):
                break  # A torn write, which etcd truncates.
            end.offset, end.checksum = next_offset, checksum
    return end


def _list_segments(etcd_directory: Path) -> list[Path]:
    return sorted((etcd_directory / "member" / "wal").glob("*.wal"))


def has_log(etcd_directory: Path) -> bool:
    return bool(_list_segments(etcd_directory))


def read_log_position(etcd_directory: Path) -> LogPosition | None:
    """Return None if the log is missing or has no readable entry."""
    position = (0, 0)
    try:
        for path in reversed(_list_segments(etcd_directory)):
            end = _scan_segment(path)
            # A snapshot received from the leader is ahead of the entries that precede it.
            position = max(position, end.snapshot_position, end.position or (0, 0))
            if end.position is not None:
                break
    except (OSError, ValueError):
        return None
    return None if position == (0, 0) else position


def _update_crc32c(checksum: int, data: bytes) -> int:
    checksum ^= 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def commit_whole_log(etcd_directory: Path) -> None:
    """Append a Raft state that marks every entry as committed. etcd must be stopped.

    `--force-new-cluster` discards the entries above the stored commit index. etcd does not flush
    that index, so after a crash it is usually below the last acknowledged write.
    """
    position = read_log_position(etcd_directory)
    if position is None:
        return
    path = _list_segments(etcd_directory)[-1]
    end = _scan_segment(path)
    state = _encode_integers(max(end.term, position[0]), end.vote, position[1])
    record = _encode_integers(_STATE_RECORD, _update_crc32c(end.checksum, state))
    record += bytes([3 << 3 | 2, len(state)]) + state
    padding_length = -len(record) % 8
    header = len(record) | ((0x80 | padding_length) << 56 if padding_length else 0)
    with path.open("r+b") as file:
        file.seek(end.offset)
        file.write(header.to_bytes(_HEADER_BYTES, "little") + record + bytes(padding_length))
        file.flush()
        os.fsync(file.fileno())
