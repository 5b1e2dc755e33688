"""The one frozen part that a site holds: a file for restarts, and one copy in shared memory.

Invariant: the copy is sealed before it is verified, so no process can change the verified bytes.
The agent, the trainer and every further rank map those same pages.
"""

import contextlib
import os
import weakref
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Protocol

from blake3 import blake3

from secagg.errors import ProtocolError
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, BytesLike
from secagg.site.models.disk_space import append_to_download
from secagg.site.processes.shared_memory import create_sealed_file

FROZEN_DIRECTORY_NAME = "frozen"
"""In the site's data directory."""
_PIECE_BYTES = 2**20


class FrozenPart:
    """Verified frozen tensors in shared memory. `descriptor` stays open while this object lives."""

    def __init__(self, blob: BlobRef, chunks: Iterable[BytesLike]) -> None:
        """Raise ProtocolError unless `chunks` are the bytes of `blob`."""
        self.digest = blob.digest
        self.descriptor = create_sealed_file(chunks)
        weakref.finalize(self, os.close, self.descriptor)
        hasher, offset = blake3(), 0
        # Unlike a mapping, reads do not add the pages to this process's resident set.
        while piece := os.pread(self.descriptor, _PIECE_BYTES, offset):
            hasher.update(piece)
            offset += len(piece)
        if hasher.digest() != blob.digest:
            raise ProtocolError(f"the frozen part does not match digest {blob.digest.hex()}")
        _loaded_parts[blob.digest] = self


_loaded_parts: weakref.WeakValueDictionary[bytes, FrozenPart] = weakref.WeakValueDictionary()


def find_loaded_part(digest: bytes) -> FrozenPart | None:
    """Return a part that this process holds, so that an evaluation needs no second copy."""
    return _loaded_parts.get(digest)


class ModelWithFrozenPart(Model):
    """The trained part, as in every other `Model`, and the frozen part that a trainer also gets."""

    def __init__(self, data: BytesLike, frozen_part: FrozenPart) -> None:
        super().__init__(data)
        self.frozen_part = frozen_part


class FrozenCache(Protocol):
    """`delete_other_parts` and `load_part` may block; they run in a thread."""

    def get_downloaded_size(self, blob: BlobRef) -> int:
        """Return the offset at which the download of `blob` continues."""

    def append_download(self, blob: BlobRef, data: bytes) -> None: ...

    def delete_other_parts(self, kept_blob: BlobRef | None) -> None: ...

    def load_part(self, blob: BlobRef) -> FrozenPart | None:
        """Verify the complete download. If it differs, discard it and raise ProtocolError.

        Only a cache of sites without a trainer returns None.
        """


class DiskFrozenCache:
    """A file is complete once it has its blob's size. It is verified again after each restart."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def _get_path(self, blob: BlobRef) -> Path:
        return self._directory / f"{blob.digest.hex()}.safetensors"

    def get_downloaded_size(self, blob: BlobRef) -> int:
        try:
            return self._get_path(blob).stat().st_size
        except FileNotFoundError:
            return 0

    def append_download(self, blob: BlobRef, data: bytes) -> None:
        append_to_download(self._get_path(blob), blob.size, data)

    def delete_other_parts(self, kept_blob: BlobRef | None) -> None:
        for path in self._directory.glob("*.safetensors"):
            if kept_blob is None or path != self._get_path(kept_blob):
                path.unlink()

    def iterate_pieces(self, blob: BlobRef, max_size: int) -> Iterator[bytes]:
        """Yield the first `max_size` downloaded bytes, unverified."""
        with contextlib.suppress(FileNotFoundError), self._get_path(blob).open("rb") as file:
            while piece := file.read(min(_PIECE_BYTES, max_size - file.tell())):
                yield piece

    def load_part(self, blob: BlobRef) -> FrozenPart:
        try:
            return FrozenPart(blob, self.iterate_pieces(blob, blob.size))
        except ProtocolError:
            self._get_path(blob).unlink(missing_ok=True)
            raise
