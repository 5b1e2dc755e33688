"""Starts the transfers of one direction in the order of their slack, least first.

A transfer that is resumed, small or slow waits only for disk space. All sites ask at once, but
slower links do so a few round trips later, so the first requests may fill only a part of the
budget.
"""

import asyncio
import bisect
import contextlib
import math
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.ingest.bandwidth import BandwidthBudget
from secagg.coordinator.ingest.upload_pacer import UploadPacer
from secagg.protocol.rounds.pacing import (
    MIN_QUEUED_BYTES,
    get_slack_seconds,
    get_transfer_seconds,
    is_slow,
)
from secagg.transport.errors import ErrorCode, RequestError

_MAX_BURST_SECONDS = 2.0
_BURST_DURATION_FRACTION = 0.05
"""A transfer belongs to the initial burst for this fraction of its own duration."""
_BURST_BUDGET_FRACTION = 0.5
_BACKGROUND_BUDGET_FRACTION = 0.5


@dataclass(eq=False, kw_only=True)
class TransferRequest:
    key: Hashable
    size: int
    rate: int
    seconds_left: float
    is_resumed: bool = False
    is_background: bool = False
    """No round waits for it. It starts last, and leaves a part of the budget to the others."""
    is_prefetch: bool = False
    """Only a later attempt needs it, so it follows those of open attempts, whatever their rates."""
    deadline: float = 0.0
    """Of its attempt, on any clock. Only a queue that serves several jobs needs it."""
    phase_started_at: float = -math.inf
    """The monotonic time at which all sites were asked for this transfer at once."""
    reserve_disk: Callable[[], bool] = lambda: True
    """Returns False, and reserves nothing, if the transfer does not fit yet."""
    redirect: Callable[[], bool] = lambda: False
    """Called at the transfer's turn. Returns True if it has sent the transfer to another node."""
    has_started: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def is_slow(self) -> bool:
        return not self.is_background and is_slow(self.seconds_left, (self.size, self.rate))

    @property
    def is_urgent(self) -> bool:
        """An urgent transfer waits only for disk space."""
        if self.is_background:
            return False
        return self.is_resumed or self.size < MIN_QUEUED_BYTES or self.is_slow

    def get_budget_fraction(self, now: float) -> float:
        """Return the part of the bandwidth budget within which this transfer may start.

        Slower links ask a few round trips later, and a running transfer is never preempted. So
        the initial burst of requests leaves a part of the budget to them.
        """
        if self.is_background:
            return _BACKGROUND_BUDGET_FRACTION
        duration_seconds = get_transfer_seconds((self.size, self.rate))
        burst_seconds = min(_MAX_BURST_SECONDS, _BURST_DURATION_FRACTION * duration_seconds)
        return _BURST_BUDGET_FRACTION if now < self.phase_started_at + burst_seconds else 1.0

    @property
    def priority(self) -> tuple[bool, bool, float]:
        """The earliest latest start comes first. An unmeasured link may be the slowest."""
        if self.is_background:
            return True, True, math.inf
        latest_start = get_slack_seconds(self.deadline, (self.size, self.rate))
        return not self.is_urgent, self.is_prefetch, latest_start if self.rate else -math.inf


class TransferQueue:
    def __init__(
        self,
        budget: BandwidthBudget,
        has_backlog: Callable[[], bool] = lambda: False,
        pacer: UploadPacer | None = None,
    ) -> None:
        self._budget, self._has_backlog, self._pacer = budget, has_backlog, pacer
        self._requests: list[TransferRequest] = []
        self.is_waiting_for_disk = False
        self._is_waiting_for_pacer = False

    @property
    def is_waiting_for_bandwidth(self) -> bool:
        return bool(self._requests) and not (self.is_waiting_for_disk or self._is_waiting_for_pacer)

    async def acquire_transfer_slot(self, request: TransferRequest, timeout_seconds: float) -> None:
        """Raise RequestError with the code BUSY if the site must ask again."""
        bisect.insort(self._requests, request, key=lambda item: item.priority)
        try:
            # Behind a request that waits, only the lack of disk space lets this one start first.
            if request is self._requests[0] or request.is_urgent or self.is_waiting_for_disk:
                self.start_transfers()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await request.has_started.wait()
        finally:
            if not request.has_started.is_set():
                self._requests.remove(request)
        if not request.has_started.is_set():
            raise RequestError(ErrorCode.BUSY, "other transfers are ahead; try again")

    def _is_paced(self, request: TransferRequest, waiting_size: int) -> bool:
        """While disk space is short, every upload that fits must use it at once."""
        if self._pacer is None or request.is_urgent or self.is_waiting_for_disk:
            return False
        return not self._pacer.can_start(request.size, request.rate, waiting_size)

    def start_transfers(self) -> None:
        """If the slowest transfer lacks disk space, the fastest may release its own in time."""
        self.is_waiting_for_disk = self._is_waiting_for_pacer = False
        # Only a pacer needs this sum. Thousands of downloads may wait, and each request calls this.
        waiting_size = sum(item.size for item in self._requests) if self._pacer else 0
        while self._requests:
            index = -1 if self.is_waiting_for_disk else 0
            request = self._requests[index]
            if self._is_paced(request, waiting_size):
                self._is_waiting_for_pacer = True
                return
            budget_fraction = request.get_budget_fraction(get_monotonic_time())
            if not request.is_urgent and (
                self._has_backlog() or not self._budget.request_capacity(budget_fraction)
            ):
                return
            if request.redirect():
                del self._requests[index]
                waiting_size -= request.size
                request.has_started.set()
            elif request.reserve_disk():
                del self._requests[index]
                if self._pacer is not None:
                    self._pacer.record_start(request.size, request.rate, waiting_size)
                waiting_size -= request.size
                self._budget.start_transfer(
                    request.key, request.rate, get_monotonic_time(), is_exempt=request.is_slow
                )
                request.has_started.set()
            elif self.is_waiting_for_disk:
                return
            else:
                self.is_waiting_for_disk = True
