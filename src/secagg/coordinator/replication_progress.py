"""Which replicas accept none of the blob bytes that this process sends them, and which are slow.

Concurrent copies of one blob share their source and its load, so their durations compare the two
replicas. An overload delays both alike. A hedge yields such a pair whenever the first copy is late.
"""

import contextlib
import math
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterator
from dataclasses import dataclass

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.blob_stream import BlobStream
from secagg.protocol.wire import BlobRef, BytesLike

_MIN_COMPARED_BYTES = 2**20
_MIN_DURATION_RATIO = 1.5
_ALLOWED_ROUND_TRIP_COUNT = 12
"""For the handshakes, slow start and losses of the longer path."""
_MIN_DELAY_SECONDS = 0.5
_SLOW_DELAY_SECONDS = 4.0
"""A replica is slow once consecutive copies have lost more time than a handover would cost."""


@dataclass(eq=False)
class BlobTransfer:
    replica_name: str
    source: BlobStream | None = None
    """Of a pull, which may wait for it until it is complete."""
    blob: BlobRef | None = None
    reference_seconds: float = math.inf
    """The shortest duration of another copy of `blob` that has succeeded during this one."""
    has_progress: bool = False
    is_awaiting_source: bool = False

    async def track_chunks(self, chunks: AsyncIterable[BytesLike]) -> AsyncIterator[BytesLike]:
        self.is_awaiting_source = True
        async for chunk in chunks:
            self.is_awaiting_source = False
            yield chunk
            self.has_progress = self.is_awaiting_source = True
        self.is_awaiting_source = False


@dataclass(frozen=True)
class _Delay:
    seconds: float
    """The sum over the consecutive copies that were slower than their reference."""
    blob_size: int
    measured_at: float


class ReplicationProgress:
    def __init__(self, get_round_trip_seconds: Callable[[str], float] = lambda name: 0.0) -> None:
        self._get_round_trip_seconds = get_round_trip_seconds
        self._delays: dict[str, _Delay] = {}
        self._transfers: list[BlobTransfer] = []
        self._succeeded_names: set[str] = set()
        self._failed_names: set[str] = set()

    @property
    def has_transfers(self) -> bool:
        return bool(self._transfers)

    @contextlib.contextmanager
    def track_transfer(
        self, replica_name: str, source: BlobStream | None = None, *, blob: BlobRef | None = None
    ) -> Iterator[BlobTransfer]:
        """Without `blob`, the duration is not compared."""
        self._transfers.append(transfer := BlobTransfer(replica_name, source, blob))
        started_at = get_monotonic_time()
        names = self._failed_names
        try:
            yield transfer
            names = self._succeeded_names
        finally:
            self._transfers.remove(transfer)
            names.add(replica_name)
            if (blob := transfer.blob) is not None and blob.size >= _MIN_COMPARED_BYTES:
                seconds = get_monotonic_time() - started_at
                self._compare_duration(transfer, blob, seconds, names is self._succeeded_names)

    def _compare_duration(
        self, transfer: BlobTransfer, blob: BlobRef, seconds: float, has_succeeded: bool
    ) -> None:
        """The duration of a cancelled copy is a lower bound."""
        name, now = transfer.replica_name, get_monotonic_time()
        previous = self._delays.get(name)
        distance_seconds = _ALLOWED_ROUND_TRIP_COUNT * self._get_round_trip_seconds(name)
        allowed_seconds = _MIN_DURATION_RATIO * transfer.reference_seconds + distance_seconds
        if seconds > allowed_seconds + _MIN_DELAY_SECONDS:
            delay_seconds = seconds - transfer.reference_seconds
            delay_seconds += previous.seconds if previous else 0.0
            self._delays[name] = _Delay(delay_seconds, blob.size, now)
        elif has_succeeded:
            if previous and 2 * blob.size >= previous.blob_size:
                del self._delays[name]
            for other in self._transfers:
                if other.blob == blob and other.replica_name != name:
                    other.reference_seconds = min(other.reference_seconds, seconds)

    def list_slow_names(self, max_age_seconds: float) -> frozenset[str]:
        """A slow replica gets few copies, so its last measurement must expire."""
        min_time = get_monotonic_time() - max_age_seconds
        self._delays = {
            name: delay for name, delay in self._delays.items() if delay.measured_at >= min_time
        }
        return frozenset(
            name for name, delay in self._delays.items() if delay.seconds >= _SLOW_DELAY_SECONDS
        )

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
