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
        self._critical_end_times: dict[Hashable, float] = {}
        """Predicted, by key. The round lasts at least as long as these transfers run."""
        self.is_waiting_for_disk = False

    def _get_required_rate(self) -> float:
        """Return the rate at which no waiting transfer is slow compared with the critical ones.

        Only running transfers count, so a rate that was measured too low delays no other site.
        """
        now = get_monotonic_time()
        end_times = {key: end for key, end in self._critical_end_times.items() if end > now}
        self._critical_end_times = end_times
        running_keys = filter(self._budget.has_transfer, end_times)
        seconds = SLOW_FRACTION * (max((end_times[key] for key in running_keys), default=now) - now)
        return sum(item.size for item in self._requests) / seconds if seconds > 0 else math.inf

    @property
    def is_waiting_for_bandwidth(self) -> bool:
        return bool(self._requests) and not self.is_waiting_for_disk

    async def acquire_transfer_slot(self, request: TransferRequest, timeout_seconds: float) -> None:
        """Raise RequestError with the code BUSY if the site must ask again."""
        transfer, seconds_left = (request.size, request.rate), request.seconds_left
        can_finish = get_slack_seconds(seconds_left, transfer) >= 0
        if can_finish and is_critical(seconds_left, transfer) and not request.is_resumed:
            end_time = get_monotonic_time() + get_transfer_seconds(transfer)
            self._critical_end_times[request.key] = end_time
        bisect.insort(self._requests, request, key=lambda item: item.priority)
        try:
            self.start_transfers()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await request.has_started.wait()
        finally:
            if not request.has_started.is_set():
                self._requests.remove(request)
        if not request.has_started.is_set():
            raise RequestError(ErrorCode.BUSY, "other transfers are ahead; try again")

    def start_transfers(self) -> None:
        """If the slowest transfer lacks disk space, the fastest may release its own in time."""
        self.is_waiting_for_disk = False
        while self._requests:
            index = -1 if self.is_waiting_for_disk else 0
            request = self._requests[index]
            if not request.is_urgent and (
                self._has_backlog() or not self._budget.request_capacity(self._get_required_rate())
            ):
                return
            if request.reserve_disk():
                del self._requests[index]
                self._budget.start_transfer(
                    request.key, request.rate, get_monotonic_time(), is_urgent=request.is_urgent
                )
                request.has_started.set()
            elif self.is_waiting_for_disk:
                return
            else:
                self.is_waiting_for_disk = True
