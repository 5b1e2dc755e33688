"""Gives one direction of a site's link to one large transfer at a time, earliest deadline first.

Two uploads that share a link both end late, and one after the other they may both be in time.

Only a transfer that is moving bytes blocks another. So one that waits for its node's admission,
or has stalled, delays no other job. A blocked transfer holds no request at its node, which
therefore cannot take it for stalled. It resumes from the node's offset, also after a preemption.
"""

import contextlib
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import NamedTuple, NoReturn

from secagg.concurrency import Notifier, get_monotonic_time
from secagg.protocol.rounds.pacing import MIN_QUEUED_BYTES, get_slack_seconds

_POLL_SECONDS = 0.2
"""Stalls and missed deadlines change the order without any event."""


class PreemptedError(Exception):
    """Another job's transfer comes first. The caller waits for its turn, and then resumes."""


class _Priority(NamedTuple):
    is_background: bool
    is_speculative: bool
    is_late: bool
    """A transfer that will miss its deadline anyway must not make the next one miss it too."""
    deadline: float
    started_at: float


@dataclass(eq=False)
class QueuedTransfer:
    """The successive transfers of one job in one direction."""

    get_deadline: Callable[[], float]
    """Monotonic time. It is infinite for a prefetch."""
    get_stall_seconds: Callable[[], float]
    is_speculative: Callable[[], bool] = lambda: False
    """Whether its job has neither sampled nor announced the site, which only refreshes a model."""
    is_background: bool = False
    """No round waits for it, so it yields to every other large transfer, whatever its own size."""
    bytes_left: int = 0
    started_at: float = math.inf
    """Infinite while it is not running."""
    progressed_at: float = 0.0
    recovery_size: int = 0
    """After a stall, the bytes to move before it blocks others again."""

    @property
    def is_exempt(self) -> bool:
        return self.bytes_left < MIN_QUEUED_BYTES and not self.is_background

    def is_stalled(self, now: float) -> bool:
        return self.recovery_size > 0 or now - self.progressed_at > self.get_stall_seconds()

    def is_moving(self, now: float) -> bool:
        """An upload that only awaits its verification has left the link."""
        return self.bytes_left > 0 and not self.is_stalled(now)

    def add_bytes(self, byte_count: int) -> None:
        now = get_monotonic_time()
        self.record_stall(now)
        self.bytes_left -= byte_count
        self.recovery_size -= byte_count
        self.progressed_at = now

    def record_stall(self, now: float) -> None:
        if self.bytes_left > 0 and now - self.progressed_at > self.get_stall_seconds():
            self.recovery_size = MIN_QUEUED_BYTES


class LinkQueue:
    def __init__(self, get_peak_rate: Callable[[], int]) -> None:
        self._get_peak_rate = get_peak_rate
        self._running: list[QueuedTransfer] = []
        self._running_exempt: list[QueuedTransfer] = []
        """They never wait, and only a transfer that has no deadline yet waits for them."""
        self._changed = Notifier()

    def _get_priority(self, transfer: QueuedTransfer, now: float) -> _Priority:
        deadline = transfer.get_deadline()
        is_late = (
            get_slack_seconds(deadline - now, (transfer.bytes_left, self._get_peak_rate())) < 0
        )
        return _Priority(
            transfer.is_background,
            transfer.is_speculative(),
            is_late,
            deadline,
            transfer.started_at,
        )

    @property
    def is_busy(self) -> bool:
        """Whether a large transfer of a round, or a prefetch, is using the link."""
        now = get_monotonic_time()
        return any(item.is_moving(now) and not item.is_background for item in self._running)

    def is_blocked(self, transfer: QueuedTransfer) -> bool:
        now = get_monotonic_time()
        priority, others = self._get_priority(transfer, now), self._running
        if priority.deadline == math.inf and not transfer.is_background:
            others = others + self._running_exempt
        return not transfer.is_exempt and any(
            other.is_moving(now) and self._get_priority(other, now) < priority for other in others
        )

    async def wait_for_turn(self, transfer: QueuedTransfer, size: int) -> None:
        """Call this before asking a node for `size` bytes. It reserves nothing."""
        transfer.bytes_left = size
        while self.is_blocked(transfer):
            await self._changed.wait(_POLL_SECONDS)

    @contextlib.contextmanager
    def occupy_link(self, transfer: QueuedTransfer, size: int) -> Iterator[None]:
        """Raise `PreemptedError` if another transfer has taken the turn since `wait_for_turn`."""
        transfer.bytes_left = size
        transfer.progressed_at = get_monotonic_time()
        running = self._running_exempt if transfer.is_exempt else self._running
        if self.is_blocked(transfer):
            raise PreemptedError
        transfer.started_at = get_monotonic_time()
        running.append(transfer)
        self._changed.notify()
        try:
            yield
        finally:
            transfer.record_stall(get_monotonic_time())
            if transfer.bytes_left <= 0:
                transfer.recovery_size = 0
            transfer.started_at = math.inf
            running.remove(transfer)
            self._changed.notify()

    async def raise_when_preempted(self, transfer: QueuedTransfer) -> NoReturn:
        while not self.is_blocked(transfer):
            is_alone = len(self._running) + len(self._running_exempt) == 1
            await self._changed.wait(None if is_alone else _POLL_SECONDS)
        raise PreemptedError
