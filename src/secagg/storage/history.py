"""The stored form of the version history: every delta, and only some whole models.

Any other model is rebuilt from the nearest earlier one. `journal/history-storage.md` has the sizes
and times behind the constants.
"""

import contextlib
from collections.abc import Callable, Iterable, Sequence

from secagg.errors import ProtocolError
from secagg.protocol.catch_up import MAX_CATCH_UP_GAP
from secagg.protocol.manifest import Manifest
from secagg.protocol.vector.delta import apply_delta
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, BytesLike, compute_digest
from secagg.storage.blobs import BlobStore
from secagg.storage.files import read_from_disk

SNAPSHOT_INTERVAL = 16
RECENT_VERSION_COUNT = MAX_CATCH_UP_GAP + 2
"""Nodes compute catch-up deltas from these versions, to the head or its predecessor."""


def is_snapshot(manifest: Manifest) -> bool:
    """Whether this version's model is stored whole for ever."""
    return manifest.delta is None or manifest.version % SNAPSHOT_INTERVAL == 0


def is_kept_whole(manifest: Manifest, head_version: int, replica_count: int) -> bool:
    """A single replica keeps every model, because no peer could replace a corrupt delta."""
    is_recent = manifest.version > head_version - RECENT_VERSION_COUNT
    return is_snapshot(manifest) or is_recent or replica_count == 1


def list_stored_blobs(manifest: Manifest, *, is_whole: bool) -> list[BlobRef]:
    return [blob for blob in manifest.blobs if is_whole or blob is not manifest.model]


def list_history_blobs(manifests: Sequence[Manifest], replica_count: int) -> list[BlobRef]:
    """Return the files that a replica must have if the last of `manifests` is the head."""
    return [
        blob
        for item in manifests
        for blob in list_stored_blobs(
            item, is_whole=is_kept_whole(item, manifests[-1].version, replica_count)
        )
    ]


def rebuild_model(
    base: BytesLike, delta: BytesLike, manifest: Manifest, *, overwrite_base: bool = False
) -> memoryview | None:
    """Return the model of `manifest`, or None if `delta` and `base` do not yield its digest.

    With `overwrite_base`, `base` is writable, and undefined afterwards.
    """
    with contextlib.suppress(ProtocolError):
        data = apply_delta(Model(base), delta, overwrite_base=overwrite_base).data
        if compute_digest(data) == manifest.model.digest:
            return data
    return None


def read_intact_blob(store: BlobStore, blob: BlobRef) -> bytes | None:
    """Like `BlobStore.read_blob`, but bypass the page cache, and leave a corrupt file as it is."""
    with contextlib.suppress(OSError):
        data = read_from_disk(store.get_path(blob.attempt, blob.digest))
        if compute_digest(data) == blob.digest:
            return data
    return None


def read_model(store: BlobStore, manifests: Sequence[Manifest]) -> BytesLike | None:
    """Return the model of the last of the consecutive `manifests`, or None if `store` lacks it."""
    return assemble_model(lambda blob: read_intact_blob(store, blob), manifests)


def assemble_model(
    read_blob: Callable[[BlobRef], bytes | None], manifests: Sequence[Manifest]
) -> BytesLike | None:
    """Like `read_model`. `read_blob` returns verified bytes, or None."""
    steps: list[tuple[Manifest, BlobRef]] = []
    data: BytesLike | None = None
    for manifest in reversed(manifests):
        if (data := read_blob(manifest.model)) is not None:
            break
        if manifest.delta is None:
            return None
        steps.append((manifest, manifest.delta))
    for manifest, blob in reversed(steps):
        if data is None or (delta := read_blob(blob)) is None:
            return None
        data = rebuild_model(data, delta, manifest)
    return data


def format_versions(versions: Iterable[int], max_range_count: int = 10) -> str:
    """Return text such as `1, 4 to 9`."""
    ranges: list[list[int]] = []
    for version in sorted(versions):
        if ranges and ranges[-1][1] == version - 1:
            ranges[-1][1] = version
        else:
            ranges.append([version, version])
    text = ", ".join(
        str(first) if first == last else f"{first} to {last}"
        for first, last in ranges[:max_range_count]
    )
    omitted_count = sum(last + 1 - first for first, last in ranges[max_range_count:])
    return f"{text} and {omitted_count} more" if omitted_count else text
