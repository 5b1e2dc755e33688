"""Which replicas accept none of the blob bytes that this process sends them."""

import contextlib
from collections.abc import AsyncIterable, AsyncIterator, Iterator
from dataclasses import dataclass

from secagg.coordinator.blob_stream import BlobStream
from secagg.protocol.wire import BytesLike


@dataclass(eq=False)
class BlobTransfer:
    replica_name: str
    source: BlobStream | None = None
    """Of a pull, which may wait for it until it is complete."""
    has_progress: bool = False
    is_awaiting_source: bool = False

    async def track_chunks(self, chunks: AsyncIterable[BytesLike]) -> AsyncIterator[BytesLike]:
        self.is_awaiting_source = True
        async for chunk in chunks:
            self.is_awaiting_source = False
            yield chunk
            self.has_progress = self.is_awaiting_source = True
        self.is_awaiting_source = False


class ReplicationProgress:
    def __init__(self) -> None:
        self._transfers: list[BlobTransfer] = []
        self._succeeded_names: set[str] = set()
        self._failed_names: set[str] = set()

    @property
    def has_transfers(self) -> bool:
        return bool(self._transfers)

    @contextlib.contextmanager
    def track_transfer(
        self, replica_name: str, source: BlobStream | None = None
    ) -> Iterator[BlobTransfer]:
        self._transfers.append(transfer := BlobTransfer(replica_name, source))
        names = self._failed_names
        try:
            yield transfer
            names = self._succeeded_names
        finally:
            self._transfers.remove(transfer)
            names.add(replica_name)

    def take_blocked_names(self) -> set[str]:
        """Return the replicas that have had transfers, but no progress, since the previous call."""
        for transfer in self._transfers:
            has_progress = transfer.has_progress or transfer.is_awaiting_source
            has_progress |= transfer.source is not None and not transfer.source.is_complete
            names = self._succeeded_names if has_progress else self._failed_names
            names.add(transfer.replica_name)
            transfer.has_progress = False
        blocked_names = self._failed_names - self._succeeded_names
        self._failed_names.clear()
        self._succeeded_names.clear()
        return blocked_names
