"""Starts the transfers of one direction in the order of their slack, least first."""

import asyncio
import bisect
import contextlib
import math
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.ingest.bandwidth import BandwidthBudget
from secagg.protocol.rounds.pacing import (
    MIN_QUEUED_BYTES,
    SLOW_FRACTION,
    Transfer,
    get_slack_seconds,
    get_transfer_seconds,
    is_slow,
)
from secagg.transport.errors import ErrorCode, RequestError


def is_critical(seconds_left: float, transfer: Transfer) -> bool:
    """Whether a wait may delay the round, which lasts about as long as a slow link needs."""
    return is_slow(SLOW_FRACTION * seconds_left, transfer)


@dataclass(eq=False, kw_only=True)
class TransferRequest:
    key: Hashable
    size: int
    rate: int
    seconds_left: float
    is_resumed: bool = False
    reserve_disk: Callable[[], bool] = lambda: True
    """Returns False, and reserves nothing, if the transfer does not fit yet."""
    has_started: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def is_urgent(self) -> bool:
        """An urgent transfer waits only for disk space."""
        is_small = self.size < MIN_QUEUED_BYTES
        return self.is_resumed or is_small or is_critical(self.seconds_left, (self.size, self.rate))

    @property
    def critical_seconds(self) -> float:
        """The predicted duration if the round is expected to wait for this transfer, or else 0."""
        transfer = (self.size, self.rate)
        if self.is_resumed or not is_critical(self.seconds_left, transfer):
            return 0.0
        seconds = get_transfer_seconds(transfer)
        return seconds if seconds <= self.seconds_left else 0.0

    @property
    def priority(self) -> tuple[bool, float]:
        """All transfers have one deadline. An unmeasured link may be the slowest."""
        slack_seconds = get_slack_seconds(0, (self.size, self.rate)) if self.rate else -math.inf
        return not self.is_urgent, slack_seconds


class TransferQueue:
    def __init__(
        self, budget: BandwidthBudget, has_backlog: Callable[[], bool] = lambda: False
    ) -> None:
        self._budget, self._has_backlog = budget, has_backlog
        self._requests: list[TransferRequest] = []
        self._waiting_bytes = 0
        self.is_waiting_for_disk = False

    @property
    def is_waiting_for_bandwidth(self) -> bool:
        return bool(self._requests) and not self.is_waiting_for_disk

    async def acquire_transfer_slot(self, request: TransferRequest, timeout_seconds: float) -> None:
        """Raise RequestError with the code BUSY if the site must ask again."""
        self._waiting_bytes += request.size
        bisect.insort(self._requests, request, key=lambda item: item.priority)
        try:
            self.start_transfers()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await request.has_started.wait()
        finally:
            if not request.has_started.is_set():
                self._requests.remove(request)
                self._waiting_bytes -= request.size
        if not request.has_started.is_set():
            raise RequestError(ErrorCode.BUSY, "other transfers are ahead; try again")

    def start_transfers(self) -> None:
        """If the slowest transfer lacks disk space, the fastest may release its own in time."""
        self.is_waiting_for_disk, now = False, get_monotonic_time()
        while self._requests:
            index = -1 if self.is_waiting_for_disk else 0
            request = self._requests[index]
            if not request.is_urgent and (
                self._has_backlog() or not self._budget.request_capacity(now, self._waiting_bytes)
            ):
                return
            if request.reserve_disk():
                del self._requests[index]
                self._waiting_bytes -= request.size
                self._budget.start_transfer(
                    request.key,
                    request.rate,
                    now,
                    is_urgent=request.is_urgent,
                    critical_seconds=request.critical_seconds,
                )
                request.has_started.set()
            elif self.is_waiting_for_disk:
                return
            else:
                self.is_waiting_for_disk = True
