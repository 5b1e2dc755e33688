"""The end of an etcd member's write-ahead log, read without starting the member.

A segment is a sequence of frames: a little-endian 64-bit header (record length in the low 56 bits,
padding length in the next 3 if the highest is set), a protobuf `Record{1: type, 2: crc, 3: data}`
and the padding. A zero header marks the preallocated remainder.

Invariant: an etcd that starts on the log has at least the reported position. It exits at an invalid
record, unless that record looks torn. It then truncates the log there, however much follows.

Segments are not memory-mapped: etcd may truncate one at any time, which would raise SIGBUS.
"""

import contextlib
import hashlib
import itertools
import mmap
import os
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import BinaryIO

from blake3 import blake3

from secagg.cluster.crc32c import update_crc32c
from secagg.errors import UnavailableError

LogPosition = tuple[int, int]
"""The term and the index of the last entry. Raft orders logs by this pair."""

_ENTRY_RECORD, _STATE_RECORD, _SNAPSHOT_RECORD = 2, 3, 5
_STORE_REQUEST_FIELDS = range(4, 10)
"""The fields of etcd's `InternalRaftRequest` from `put` to `lease_revoke`."""
_HEADER_BYTES = 8
_SECTOR_BYTES = 512
_PREFIX_BYTES = 64
"""The integer fields of a record and of its payload precede their byte fields and fit in this."""
_MAX_MISSING_ENTRY_COUNT = 2_000_000
"""A segment of 64 MB holds fewer entries, so a larger gap implies a corrupt index."""
_SNAPSHOT_NAME = re.compile("([0-9a-f]{16})-([0-9a-f]{16})")
"""The term and the index."""


@dataclass
class _LogEnd:
    position: LogPosition | None = None
    snapshot_position: LogPosition = (0, 0)
    committed_snapshot_position: LogPosition = (0, 0)
    """etcd ignores a snapshot above the stored commit index."""
    term: int = 0
    vote: int = 0
    offset: int = 0
    checksum: int = 0
    frames: list[tuple[int, int]] = field(default_factory=list)
    """The offset and the preceding checksum of each frame."""
    is_torn: bool = False


def decode_varint(data: bytes | mmap.mmap, offset: int) -> tuple[int, int]:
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
        value, offset = decode_varint(data, offset + 1)
        if tag & 7:
            return fields, data[offset : offset + value]
        fields[tag >> 3] = value
    return fields, b""


def _encode_integers(*values: int) -> bytes:
    return b"".join(
        bytes([number << 3]) + _encode_varint(value) for number, value in enumerate(values, 1)
    )


def _read_frame_header(file: BinaryIO, offset: int) -> tuple[int, int]:
    """Return the length of the record without and with its padding."""
    file.seek(offset)
    header = int.from_bytes(file.read(_HEADER_BYTES), "little")
    length = header & (1 << 56) - 1
    return length, length + (header >> 56 & 7 if header >> 63 else 0)


def _iterate_frames(file: BinaryIO, stop: int) -> Iterator[tuple[bytes, int]]:
    """Yield the prefix of each record before `stop`, and the offset of the next frame."""
    offset = 0
    while True:
        length, padded_length = _read_frame_header(file, offset)
        offset += _HEADER_BYTES + padded_length
        if not length or offset > stop:
            return
        yield file.read(min(length, _PREFIX_BYTES)), offset


def _scan_frames(file: BinaryIO, stop: int) -> _LogEnd:
    end = _LogEnd()
    for prefix, next_offset in _iterate_frames(file, stop):
        end.frames.append((end.offset, end.checksum))
        try:
            record, payload = _decode_message(prefix)
            record_type, checksum = record[1], record[2]
            fields, _ = _decode_message(payload)
            if record_type == _ENTRY_RECORD:
                end.position = (fields[2], fields[3])
            elif record_type == _STATE_RECORD:
                end.term, end.vote, commit_index = fields[1], fields[2], fields[3]
                if commit_index >= end.snapshot_position[1]:
                    end.committed_snapshot_position = end.snapshot_position
            elif record_type == _SNAPSHOT_RECORD:
                end.snapshot_position = (fields[2], fields[1])
        except (IndexError, KeyError):
            break
        end.offset, end.checksum = next_offset, checksum
    return end


def _is_frame_torn(file: BinaryIO, offset: int, previous_checksum: int) -> bool:
    """etcd truncates the log at an invalid record that has only zeros in some sector."""
    length, padded_length = _read_frame_header(file, offset)
    data = file.read(padded_length)
    aligned = bytes((offset + _HEADER_BYTES) % _SECTOR_BYTES) + data
    starts = range(0, len(aligned), _SECTOR_BYTES)
    if all(any(aligned[start : start + _SECTOR_BYTES]) for start in starts):
        return False
    return _is_record_invalid(data[:length], previous_checksum)


def _is_record_invalid(data: bytes, previous_checksum: int) -> bool:
    try:
        record, payload = _decode_message(data)
        return record[2] != update_crc32c(previous_checksum, payload)
    except (IndexError, KeyError):
        return True


def _scan_segment(path: Path) -> _LogEnd:
    with path.open("rb") as file:
        size = os.fstat(file.fileno()).st_size
        end = _scan_frames(file, size)
        for offset, previous_checksum in end.frames:
            if _is_frame_torn(file, offset, previous_checksum):
                return replace(_scan_frames(file, offset), is_torn=True)
        # etcd also discards what follows a zero header, and a frame that the file ends in.
        length, padded_length = _read_frame_header(file, end.offset)
        end.is_torn = not length or end.offset + _HEADER_BYTES + padded_length > size
    return end


def _list_segments(etcd_directory: Path) -> list[Path]:
    try:  # `Path.glob` would report an unreadable directory as an empty one.
        paths = sorted((etcd_directory / "member" / "wal").iterdir())
    except (FileNotFoundError, NotADirectoryError):
        return []
    return [path for path in paths if path.suffix == ".wal"]


def has_log(etcd_directory: Path) -> bool:
    return bool(_list_segments(etcd_directory))


def compute_segment_digests(etcd_directory: Path) -> list[bytes]:
    digests = []
    for path in _list_segments(etcd_directory):
        # A running etcd deletes old segments.
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            digests.append(hashlib.file_digest(file, blake3).digest())  # type: ignore[type-var]
    return digests


def read_log_position(etcd_directory: Path) -> LogPosition | None:
    """Return None if the log is missing or has no valid entry. A failed read raises `OSError`."""
    position = (0, 0)
    try:
        for path in reversed(_list_segments(etcd_directory)):
            end = _scan_segment(path)
            # A snapshot received from the leader is ahead of the entries that precede it.
            position = max(position, end.committed_snapshot_position, end.position or (0, 0))
            if end.position is not None:
                break
    except (FileNotFoundError, ValueError):
        return None
    return None if position == (0, 0) else position


def can_extend_log(etcd_directory: Path) -> bool:
    """Return whether the log has an entry, and its last segment has its header records."""
    has_entry = read_log_position(etcd_directory) is not None
    return has_entry and len(_scan_segment(_list_segments(etcd_directory)[-1]).frames) > 2


def _zero_remainder(file: BinaryIO, offset: int) -> None:
    size = file.seek(0, os.SEEK_END)
    file.truncate(offset)
    file.truncate(size)


def truncate_at_invalid_record(etcd_directory: Path) -> bool:
    """Return whether the last segment had one. Later writes remain only in the database."""
    for path in _list_segments(etcd_directory)[-1:]:
        end = _scan_segment(path)
        with path.open("r+b") as file:
            # The first frame only carries over the checksum of the previous segment.
            for offset, previous_checksum in end.frames[1:]:
                length, _ = _read_frame_header(file, offset)
                if _is_record_invalid(file.read(length), previous_checksum):
                    _zero_remainder(file, offset)
                    return True
    return False


def _iterate_records_backward(etcd_directory: Path) -> Iterator[bytes]:
    """Yield the records from the end of the log to the last invalid one."""
    next_checksum = None
    for path in reversed(_list_segments(etcd_directory)):
        with path.open("rb") as file:
            if next_checksum is None:
                end = _scan_segment(path)
            elif (end := _scan_frames(file, path.stat().st_size)).checksum != next_checksum:
                return  # A damaged frame header hides the end of this segment.
            for offset, previous_checksum in reversed(end.frames[1:]):
                data = file.read(_read_frame_header(file, offset)[0])
                if _is_record_invalid(data, previous_checksum):
                    return
                yield data
        # The first frame only carries over the checksum of the previous segment.
        next_checksum = end.frames[1][1] if end.frames[1:] else end.checksum


def read_unapplied_requests(etcd_directory: Path, applied_index: int) -> list[bytes] | None:
    """Return the data of each entry after `applied_index`, or None if one is unreadable.

    The data is empty unless it changes the store: another cluster would not know the members.
    """
    requests: list[bytes] = []
    _, index = read_log_position(etcd_directory) or (0, 0)
    snapshot_position = _scan_segment(_list_segments(etcd_directory)[-1]).snapshot_position
    for data in _iterate_records_backward(etcd_directory):
        if index <= applied_index:
            break
        record, payload = _decode_message(data)
        fields, request = _decode_message(payload)
        if record[1] == _SNAPSHOT_RECORD:
            snapshot_position = max(snapshot_position, (fields[2], fields[1]))
        elif record[1] == _ENTRY_RECORD and fields[3] == index:
            if index == snapshot_position[1] and fields[2] != snapshot_position[0]:
                break  # The leader's snapshot has replaced this entry.
            is_write = request and not fields[1] and request[0] >> 3 in _STORE_REQUEST_FIELDS
            requests.append(request if is_write else b"")
            index -= 1
    return requests[::-1] if index <= applied_index else None


def _is_snapshot_intact(path: Path) -> bool:
    """The file is a protobuf `Snapshot{1: crc, 2: data}`. etcd skips a corrupt one."""
    with contextlib.suppress(IndexError):
        fields, data = _decode_message(path.read_bytes())
        return bool(data) and fields.get(1) == update_crc32c(0, data)
    return False


def _list_snapshot_files(etcd_directory: Path) -> list[LogPosition]:
    paths = filter(_is_snapshot_intact, (etcd_directory / "member" / "snap").glob("*.snap"))
    matches = (_SNAPSHOT_NAME.fullmatch(path.stem) for path in paths)
    return sorted((int(match[1], 16), int(match[2], 16)) for match in matches if match)


def has_snapshot(etcd_directory: Path, min_index: int) -> bool:
    """Return whether the log records a snapshot at `min_index` or later."""
    paths = reversed(_list_segments(etcd_directory))
    with contextlib.suppress(FileNotFoundError):  # A running etcd deletes old segments.
        return any(_scan_segment(path).snapshot_position[1] >= min_index for path in paths)
    return False


def delete_obsolete_segments(etcd_directory: Path) -> None:
    """Keep only the last segment if a snapshot covers the others. etcd exits at damage in any."""
    paths = _list_segments(etcd_directory)
    if len(paths) < 2:
        return
    first_index = int(paths[-1].stem.partition("-")[2], 16)
    position = _scan_segment(paths[-1]).committed_snapshot_position
    if position[1] >= first_index and position in _list_snapshot_files(etcd_directory):
        for path in paths[:-1]:
            path.unlink()


def _encode_byte_field(number: int, data: bytes) -> bytes:
    return bytes([number << 3 | 2]) + _encode_varint(len(data)) + data if data else b""


def _encode_frame(record_type: int, checksum: int, payload: bytes) -> bytes:
    record = _encode_integers(record_type, checksum) + _encode_byte_field(3, payload)
    padding_length = -len(record) % 8
    header = len(record) | ((0x80 | padding_length) << 56 if padding_length else 0)
    return header.to_bytes(_HEADER_BYTES, "little") + record + bytes(padding_length)


def commit_whole_log(
    etcd_directory: Path, applied_index: int = 0, requests: Sequence[bytes] = ()
) -> bool:
    """Append a Raft state that marks every entry as committed. etcd must be stopped.

    `--force-new-cluster` discards the entries above the stored commit index. etcd does not flush
    that index, so after a crash it is usually below the last acknowledged write.

    A log that ends before the database's `applied_index` first gets empty entries up to it, and the
    records of the snapshot files in that range. Return whether it did: no peer may replay those.
    `requests` become the entries after `applied_index`.
    """
    position = read_log_position(etcd_directory)
    if position is None:
        return False
    path = _list_segments(etcd_directory)[-1]
    end = _scan_segment(path)
    term, last_index = max(position, end.snapshot_position)  # The state commits the snapshot too.
    if applied_index - last_index > _MAX_MISSING_ENTRY_COUNT:
        raise UnavailableError(
            f"etcd's database has applied_index={applied_index}, expected at most "
            f"{_MAX_MISSING_ENTRY_COUNT} above its log's last_index={last_index}; "
            "choose another replica or restore a backup"
        )
    if requests and last_index > applied_index:
        raise UnavailableError(f"last_index={last_index} is above applied_index={applied_index}")
    commit_index = max(last_index, applied_index + len(requests))
    missing_indexes = range(last_index + 1, applied_index + 1)
    snapshots = [s for s in _list_snapshot_files(etcd_directory) if s[1] in missing_indexes]
    term = max(term, end.term, *(snapshot[0] for snapshot in snapshots))
    records = itertools.chain(
        ((_ENTRY_RECORD, _encode_integers(0, term, index)) for index in missing_indexes),
        (
            (_ENTRY_RECORD, _encode_integers(0, term, index) + _encode_byte_field(4, request))
            for index, request in enumerate(requests, applied_index + 1)
        ),
        ((_SNAPSHOT_RECORD, _encode_integers(*reversed(snapshot))) for snapshot in snapshots),
        [(_STATE_RECORD, _encode_integers(term, end.vote, commit_index))],
    )
    with path.open("r+b") as file:
        if end.is_torn:  # Zero the remainder, which etcd would read as the next frame.
            _zero_remainder(file, end.offset)
        file.seek(end.offset)
        checksum = end.checksum
        for record_type, payload in records:
            checksum = update_crc32c(checksum, payload)
            file.write(_encode_frame(record_type, checksum, payload))
        file.flush()
        os.fsync(file.fileno())
    return bool(missing_indexes)
