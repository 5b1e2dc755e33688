"""What `recover` does with the etcd records that it cannot correct."""

import contextlib
import logging
import sys
from pathlib import Path

from secagg.protocol import wire
from secagg.protocol.rounds.state import get_attempt_key, get_roster_key
from secagg.storage.blobs import BlobStore
from secagg.storage.etcd_store import CorruptRecordError, correct_value_bits, search_logged_values
from secagg.storage.store import ChecksumError, Record, Store, list_intact_records

logger = logging.getLogger(__name__)

_LOSS_MARKER_PREFIX = "secagg/lost/"
_ATTEMPT_PREFIX = get_attempt_key(0).rstrip("0")


def _find_roster_blob(blobs: BlobStore, key: str) -> wire.BlobRef | None:
    with contextlib.suppress(ValueError, OSError):
        digest = bytes.fromhex(key.removeprefix(get_roster_key(b"")))
        blob = wire.create_blob_ref(0, blobs.get_path(0, digest).read_bytes())
        return blob if get_roster_key(blob.digest) == key else None
    return None


async def rebuild_roster_records(
    store: Store, blobs: BlobStore, start: str, end: str
) -> list[Record]:
    """Return the range's records, with each corrupt value derived from the roster's file.

    Nothing is written, because the revisions identify the current roster.
    """
    records, corrupt_keys = await list_intact_records(store, start, end, limit=sys.maxsize)
    for key in corrupt_keys:
        revision = 0
        try:
            await store.get(key)
        except CorruptRecordError as error:
            revision = error.revision
        if not revision or (roster := _find_roster_blob(blobs, key)) is None:
            raise ChecksumError(f"the state and the record of key={key!r} are both corrupt", key)
        records.append(Record(key, wire.encode(roster), revision))
    return records


def find_logged_value(etcd_directory: Path, key: str, digest: bytes) -> bytes | None:
    """Return the value of `key` that has `digest`, if a readable log segment contains it."""
    for path in etcd_directory.glob("member/wal/*.wal"):
        with contextlib.suppress(OSError):
            for value in search_logged_values(path.read_bytes(), key):
                if wire.compute_digest(value) == digest:
                    return value
    return None


async def _write_loss_marker(store: Store, key: str) -> bool:
    """Return False if an earlier `recover` has accepted the same corrupt value of `key`."""
    content = key.encode()
    try:
        await store.get(key)
    except ChecksumError as error:
        content += error.unverified_value
    marker_key = _LOSS_MARKER_PREFIX + wire.compute_digest(content).hex()
    with contextlib.suppress(ChecksumError):
        if await store.get(marker_key):
            return False
    await store.commit({}, {marker_key: key.encode()})
    return True


async def correct_record_keys(store: Store, current_roster: wire.BlobRef) -> None:
    """Correct one flipped bit in the key of each roster or attempt record."""
    await correct_value_bits(store, (get_roster_key(b""), _ATTEMPT_PREFIX))
    # A moved record has a new revision, and a rebuilt state takes the roster of the latest one.
    await store.commit({}, {get_roster_key(current_roster.digest): wire.encode(current_roster)})


async def resolve_corrupt_records(
    store: Store, blobs: BlobStore, current_roster: wire.BlobRef
) -> list[str]:
    """Rebuild each corrupt roster record from its file, and return the newly lost keys.

    A corrupt attempt record is deleted, because it would fail every list of the attempts.
    """
    lost_keys = []
    for key in await correct_value_bits(store):
        if roster := _find_roster_blob(blobs, key):
            # A rebuilt state takes the roster of the latest revision.
            rosters = (roster, current_roster)
            await store.commit({}, {get_roster_key(r.digest): wire.encode(r) for r in rosters})
            continue
        logger.warning("the record of key=%r is corrupt, and cannot be corrected", key)
        if key.startswith(_ATTEMPT_PREFIX):
            await store.commit({}, {}, [key])
        elif not await _write_loss_marker(store, key):
            continue
        lost_keys.append(key)
    return lost_keys
