"""Pruning of the attempts before a recovery, of which no store says what they published.

Their models, deltas and certificates may be the last copies of lost versions, and are recognized
by their first bytes. Masked sums, keys and encrypted shares have no such header.
"""

import contextlib
from collections.abc import Iterable
from pathlib import Path

import msgspec

from secagg.protocol.manifest import Evidence
from secagg.protocol.vector.delta import Delta
from secagg.protocol.vector.legacy_delta import LegacyDelta
from secagg.protocol.vector.model import get_header_size
from secagg.storage.blobs import PUBLISHED_SUFFIX, BlobStore

_PREFIX_BYTES = 64
_FIELD_NAMES = tuple(
    msgspec.msgpack.encode(name)
    for document in (Evidence, Delta, LegacyDelta)
    for name in document.__struct_fields__
)


def _may_belong_to_version(path: Path) -> bool:
    with contextlib.suppress(OSError), path.open("rb", buffering=0) as file:
        prefix = file.read(_PREFIX_BYTES)
        is_model = prefix[8:9] == b"{" and get_header_size(prefix) <= path.stat().st_size
        # A document begins with its format version and the size of its map.
        return is_model or prefix[2:].startswith(_FIELD_NAMES)
    return True


def list_version_digests(store: BlobStore, attempt: int) -> list[bytes]:
    """Return the digests of the files of `attempt` that a version may name."""
    digests = []
    for path in (store.directory / str(attempt)).glob("[!.]*"):
        if path.with_suffix(PUBLISHED_SUFFIX).exists() or _may_belong_to_version(path):
            with contextlib.suppress(ValueError):  # Its name is no digest.
                digests.append(bytes.fromhex(path.stem))
    return digests


def prune_abandoned_attempt(store: BlobStore, attempt: int, kept_digests: Iterable[bytes]) -> None:
    store.prune_attempt(attempt, [*kept_digests, *list_version_digests(store, attempt)])
