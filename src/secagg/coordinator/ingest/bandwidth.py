"""One direction of a node's link: how many large transfers may run. The caller passes the time.

Hundreds of concurrent fast transfers finish no sooner than a few. They fill the network's queues,
which starves heartbeats and consensus. A transfer counts by its measured rate, up to a cap, so a
saturated link keeps the load high, while slow and stalled transfers leave room for many others.

The budget follows the link. It rises above the throughput while that keeps up with it, and falls
below the throughput once more transfers add nothing, so that the excess ones finish first.
"""

import math
from collections.abc import Hashable
from dataclasses import dataclass

from secagg.protocol.rounds.pacing import SLOW_FRACTION

SAMPLE_SECONDS = 0.5
"""Workers report their transfers at this interval."""
_ADJUSTMENT_SECONDS = 4 * SAMPLE_SECONDS
_ADJUSTMENT_FACTOR = 1.25
_FAST_TRANSFERS_PER_WORKER = 3
_INITIAL_FAST_RATE = 14e6
"""In bytes a second: the first cap on one transfer, and the lowest budget."""


@dataclass
class _Transfer:
    rate: float
    sampled_at: float
    is_urgent: bool
    critical_end_time: float = -math.inf
    """The predicted end, if the round waits for this transfer."""
    byte_count: int = 0


class BandwidthBudget:
    def __init__(self) -> None:
        self.worker_count = 0
        self._fast_rate = _INITIAL_FAST_RATE
        self._transfers: dict[Hashable, _Transfer] = {}
        self._adjusted_at, self._previous_throughput = -math.inf, 0.0
        self._byte_count = 0
        self._has_refused = self._has_admitted = False

    @property
    def _max_fast_count(self) -> int:
        return _FAST_TRANSFERS_PER_WORKER * max(1, self.worker_count)

    @property
    def rate(self) -> float:
        return self._fast_rate * self._max_fast_count

    def start_transfer(
        self, key: Hashable, rate: int, now: float, *, is_urgent: bool, critical_seconds: float = 0
    ) -> None:
        """`rate` is what the site expects, or 0. It counts until the first sample replaces it."""
        self._transfers[key] = _Transfer(rate or math.inf, now, is_urgent, now + critical_seconds)
        self._has_admitted |= not is_urgent

    def record_progress(self, key: Hashable, byte_count: int, now: float) -> None:
        self._byte_count += byte_count
        transfer = self._transfers.setdefault(key, _Transfer(0.0, now, is_urgent=False))
        transfer.byte_count += byte_count
        if (seconds := now - transfer.sampled_at) >= SAMPLE_SECONDS:
            transfer.rate = transfer.byte_count / seconds
            transfer.sampled_at, transfer.byte_count = now, 0

    def end_transfer(self, key: Hashable) -> None:
        self._transfers.pop(key, None)

    def request_capacity(self, now: float, waiting_bytes: int) -> bool:
        """Whether one more transfer may start. Urgent ones use at most half of the budget.

        While a critical transfer runs, the others get only the rate at which `waiting_bytes` are
        not slow compared with it, or the first budget, at their uncapped rates. A link is thus
        never filled, nor its limit probed, for transfers that can wait.
        """
        end_time, paced_rate, load_by_urgency = now, 0.0, {False: 0.0, True: 0.0}
        for transfer in self._transfers.values():
            end_time = max(end_time, transfer.critical_end_time)
            paced_rate += 0.0 if transfer.is_urgent else transfer.rate
            load_by_urgency[transfer.is_urgent] += min(1.0, transfer.rate / self._fast_rate)
        if end_time > now:
            required_rate = waiting_bytes / (SLOW_FRACTION * (end_time - now))
            if paced_rate >= max(required_rate, _INITIAL_FAST_RATE * self._max_fast_count):
                return False
        load = load_by_urgency[False] + min(load_by_urgency[True], self._max_fast_count / 2)
        self._has_refused |= load >= self._max_fast_count
        return load < self._max_fast_count

    def advance_time(self, now: float) -> None:
        """Forget the transfers that no worker reports, and adjust `rate`."""
        if (seconds := now - self._adjusted_at) < _ADJUSTMENT_SECONDS:
            return
        self._transfers = {
            key: transfer
            for key, transfer in self._transfers.items()
            if now - transfer.sampled_at < _ADJUSTMENT_SECONDS
        }
        throughput = self._byte_count / seconds
        if self._has_refused and self._has_admitted:
            if throughput >= self.rate / math.sqrt(_ADJUSTMENT_FACTOR):
                self._fast_rate = throughput * _ADJUSTMENT_FACTOR / self._max_fast_count
            elif 0 < throughput <= self._previous_throughput:
                rate = max(_INITIAL_FAST_RATE, throughput / _ADJUSTMENT_FACTOR)
                self._fast_rate = rate / self._max_fast_count
        self._adjusted_at, self._previous_throughput, self._byte_count = now, throughput, 0
        self._has_refused = self._has_admitted = False
