"""A distant replica rebuilds a checkpoint's sum from the previous one and from its mirrors.

The uploads that end a round are slow, so the replica has received nearly all their bytes as mirrors
while they arrived. A patch holds the rest. The result counts only if it has the digest of the sum.
"""

import asyncio
import bisect
import io
from collections.abc import Mapping, Sequence

import numpy as np

from secagg.coordinator.blob_pull import DerivedSum, SumPatch, UploadRemainder
from secagg.coordinator.ingest.open_run import find_open_run
from secagg.coordinator.ingest.staging import StagedRun
from secagg.coordinator.services import NodeServices
from secagg.errors import ProtocolError
from secagg.protocol.rounds.view import RunView
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.summation import ByteReader, PartialSum
from secagg.protocol.wire import BlobRef, BytesLike

_MAX_PATCH_FRACTION = 0.6
"""Of the sum. A larger patch saves less time than the additions take."""
_MAX_UPLOAD_COUNT = 64
_PROBE_BYTES = 32


def _read_range(files: StagedRun, slot: int, start: int, stop: int) -> memoryview:
    return files.read_into(slot, start, np.empty(stop - start, np.uint8).data)


def find_omitted_offset(upload_format: UploadFormat, files: StagedRun, slot: int) -> int | None:
    """Return where the zeros of a complete upload's omitted slices begin. This blocks.

    Masked bytes are uniform, so a few zeros identify such a slice. An error only costs a transfer.
    """
    *offsets, vector_size = upload_format.list_slice_offsets(slot)
    offsets = [offset for offset in offsets if offset < vector_size]

    def is_omitted(offset: int) -> bool:
        return not any(_read_range(files, slot, offset, min(offset + _PROBE_BYTES, vector_size)))

    index = bisect.bisect_left(offsets, True, key=is_omitted)
    return offsets[index] if index < len(offsets) else None


def create_sum_patch(
    run: RunView,
    files: StagedRun,
    previous: BlobRef | None,
    sizes_by_slot: Mapping[int, tuple[int, int | None]],
) -> SumPatch | None:
    """Return None unless a patch is much smaller than the sum. This blocks.

    `sizes_by_slot` has the mirrored size and the omitted offset of each new upload.
    """
    upload_format, remainders = run.upload_format, []
    ranges: list[tuple[int, int, int]] = []
    for slot, (mirrored_size, omitted_offset) in sorted(sizes_by_slot.items()):
        vector_size = upload_format.get_vector_size(slot)
        stop = vector_size if omitted_offset is None else omitted_offset
        remainders.append(UploadRemainder(slot, start := min(mirrored_size, stop), stop))
        ranges += (slot, start, stop), (slot, vector_size, upload_format.get_upload_size(slot))
    size = sum(stop - start for _, start, stop in ranges)
    if size > _MAX_PATCH_FRACTION * upload_format.sum_size or len(remainders) > _MAX_UPLOAD_COUNT:
        return None
    data = b"".join(_read_range(files, *item) for item in ranges)
    return SumPatch(DerivedSum(run.state.digest, previous, tuple(remainders), len(data)), data)


class _UploadReader:
    """Reads a mirror's prefix, and then each of `parts`."""

    def __init__(
        self, read_mirror: ByteReader, prefix_size: int, parts: Sequence[BytesLike]
    ) -> None:
        self._read_mirror, self._unread_size = read_mirror, prefix_size
        self._parts = [memoryview(part) for part in parts]

    def read_bytes(self, size: int) -> BytesLike:
        pieces: list[BytesLike] = []
        if mirrored_size := min(size, self._unread_size):
            pieces.append(self._read_mirror(mirrored_size))
            size -= mirrored_size
            self._unread_size -= mirrored_size
        while size and self._parts:
            pieces.append(piece := self._parts[0][:size])
            size -= len(piece)
            self._parts[:1] = [rest] if (rest := self._parts[0][len(piece) :]) else []
        return pieces[0] if len(pieces) == 1 else b"".join(pieces)


def _add_upload(
    total: PartialSum, files: StagedRun, remainder: UploadRemainder, parts: Sequence[BytesLike]
) -> bool:
    """Return whether the upload is intact."""
    with files.open_reader(remainder.slot) if remainder.start else io.BytesIO() as file:
        reader = _UploadReader(file.read, remainder.start, parts)
        return total.add_upload(remainder.slot, reader.read_bytes) is not None


class MirroredSums:
    """Implements `SumBuilder` in a worker."""

    def __init__(self, services: NodeServices) -> None:
        self._follower, self._staging = services.follower, services.staging
        self._store = services.blobs.local

    async def has_inputs(self, derived: DerivedSum) -> bool:
        if (run := find_open_run(self._follower, derived.run)) is None:
            return False
        files = self._staging.get_run(run)
        return await asyncio.to_thread(
            lambda: (
                (derived.previous is None or self._store.has_blob(derived.previous))
                and all(files.get_size(item.slot) >= item.start for item in derived.remainders)
            )
        )

    async def build_sum(self, derived: DerivedSum, patch: bytes) -> memoryview:
        """Each upload is a step of its own, so that a cancellation stops the work."""
        if (run := find_open_run(self._follower, derived.run)) is None:
            raise ProtocolError("the run of the checkpoint has ended")
        upload_format, files = run.upload_format, self._staging.get_run(run)
        total, unread = PartialSum(upload_format), memoryview(patch)
        if derived.previous is not None:
            await asyncio.to_thread(self._add_previous_sum, total, derived.previous)
        for item in derived.remainders:
            vector_size = upload_format.get_vector_size(item.slot)
            size = item.stop - item.start
            stop = size + upload_format.get_upload_size(item.slot) - vector_size
            parts = (unread[:size], bytes(vector_size - item.stop), unread[size:stop])
            unread = unread[stop:]
            if not await asyncio.to_thread(_add_upload, total, files, item, parts):
                raise ProtocolError(f"the mirror of slot={item.slot} is corrupt")
        return await asyncio.to_thread(total.pack)

    def _add_previous_sum(self, total: PartialSum, blob: BlobRef) -> None:
        if (data := self._store.read_blob(blob.attempt, blob.digest)) is None:
            raise ProtocolError("the previous sum is missing or corrupt")
        total.add_partial_sums([data])
