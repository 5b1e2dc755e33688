"""The record that lets the next agent commit the pending files of a successful call.

Invariant: no absent file approves a commit. A backup that is updated without deletions holds the
pending files of many calls. The marker therefore has one path, is emptied instead of deleted, and
names the digest of each file that it approves. A save that follows it leaves a receipt instead.
"""

import contextlib
import hashlib
from pathlib import Path

import msgspec

from secagg.storage.files import sync_directory, write_durably

_MARKER_NAME = "successful-call.json"
_RECEIPT_SUFFIX = ".receipt"


class SuccessMarker(msgspec.Struct, frozen=True):
    directory_name: str
    call_id: str
    approved_digests: dict[str, bytes]
    """Of the pending files, by name."""
    replaced_digests: dict[str, bytes]
    """Of the files that were current, by name."""

    def is_file_approved(self, path: Path, digest: bytes) -> bool:
        with contextlib.suppress(FileNotFoundError):
            if _get_receipt_path(path).read_bytes() == _create_receipt(self, digest):
                return True
        return self.approved_digests.get(path.name) == digest


def _get_receipt_path(path: Path) -> Path:
    return path.with_name(path.name + _RECEIPT_SUFFIX)


def _create_receipt(marker: SuccessMarker, digest: bytes) -> bytes:
    return hashlib.sha256(msgspec.json.encode(marker) + digest).digest()


def read_marker(generations_directory: Path) -> SuccessMarker | None:
    path = generations_directory / _MARKER_NAME
    try:
        data = path.read_bytes() if path.stat().st_size else b""
        return msgspec.json.decode(data, type=SuccessMarker)
    except (FileNotFoundError, ValueError, msgspec.DecodeError):
        return None


def write_marker(generations_directory: Path, marker: SuccessMarker) -> None:
    with contextlib.suppress(OSError):  # An unreadable marker is replaced.
        if read_marker(generations_directory) == marker:
            return
    write_durably(generations_directory / _MARKER_NAME, msgspec.json.encode(marker))


def clear_marker(generations_directory: Path) -> None:
    if (path := generations_directory / _MARKER_NAME).exists() and path.stat().st_size:
        try:
            write_durably(path, b"")
        except OSError:  # A full disk still permits a deletion.
            path.unlink()
            sync_directory(generations_directory)


def approve_late_write(pending_path: Path, digest: bytes) -> None:
    """A thread or an `atexit` function of the trainer may save after a call has succeeded."""
    marker = read_marker(pending_path.parent.parent)
    if marker is not None and marker.directory_name == pending_path.parent.name:
        write_durably(_get_receipt_path(pending_path), _create_receipt(marker, digest))
