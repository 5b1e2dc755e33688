"""One direction of a node: how many large transfers may run. The caller passes the time.

More transfers than a node can carry finish no sooner. They fill its queues, which starves
heartbeats and checkpoints, and makes every site measure a slow link. The budget therefore bounds
the demand: the sum of the rates that the transfers would have on an idle node.

The budget rises while the node has CPU available and its link has no queue,
and falls when either runs out.

A queue shows as a delay of the probes of all other nodes. Slow transfers do not count. The budget
also falls if more transfers without a stated rate move no more bytes.
"""

import logging
import math
from collections.abc import Hashable
from dataclasses import dataclass

from secagg.storage.blobs import PIECE_BYTES

logger = logging.getLogger(__name__)

SAMPLE_SECONDS = 0.5
"""The shortest interval of a worker's reports. The longest is three times this."""
ADJUSTMENT_SECONDS = 4 * SAMPLE_SECONDS
"""Also the time constant of a transfer's measured rate."""
_ADJUSTMENT_FACTOR = 1.125
_EXPECTED_GROWTH_FACTOR = 2
_MIN_IDLE_FRACTION = 0.08
"""Of the CPU. The budget falls below this fraction, and rises above twice as much."""
_REQUIRED_RATE_FACTOR = 2
"""Of the mean rate over a round, because the uploads may have only its second half."""
_MAX_OVERSUBSCRIPTION = 3
"""Of the throughput. Sites overstate their rates, so only a large shortfall shows a full link."""
_MAX_SLOWDOWN_FACTOR = 2 * _MAX_OVERSUBSCRIPTION
"""A transfer demands at most this multiple of its rate, so a stalled one delays no other."""
_MAX_COUNT_GROWTH = 1.4
"""Of the transfers without a stated rate, since the throughput last rose."""
_FAST_TRANSFERS_PER_WORKER = 3
"""The first budget is that of this many fast transfers, and any budget admits as many."""
_FAST_RATE = 14e6
"""In bytes a second: the most that a stated rate demands, and the lowest budget of a worker."""
_BURST_FACTOR = 4
"""Of the mean rate over a round: about the rate of the paced downloads after an opening."""
_MAX_BURST_COUNT = 3 * _FAST_TRANSFERS_PER_WORKER
_SLOWED_RATE_FRACTION = 0.7
"""Of the stated rate."""
_MIN_SLOWED_COUNT = 4
_MIN_SLOWED_FRACTION = 0.75
"""The sites' own links may explain fewer slowed transfers than either limit."""


@dataclass
class _Transfer:
    stated_rate: float
    rate: float
    sampled_at: float
    is_exempt: bool = False
    is_unmeasured: bool = True
    byte_count: int = 0
    lag_bytes: float = 0.0
    """Behind `_SLOWED_RATE_FRACTION` of that rate. A worker counts only whole pieces."""

    @property
    def demand(self) -> float:
        return max(self.rate, min(self.stated_rate, _MAX_SLOWDOWN_FACTOR * self.rate))

    def add_bytes(self, byte_count: int, now: float) -> None:
        self.byte_count += byte_count
        if (seconds := now - self.sampled_at) < SAMPLE_SECONDS:
            return
        rate = self.byte_count / seconds
        lag_bytes = self.lag_bytes + (_SLOWED_RATE_FRACTION * self.stated_rate - rate) * seconds
        self.lag_bytes = min(max(lag_bytes, -PIECE_BYTES), 2 * PIECE_BYTES)
        if self.stated_rate:
            rate += (self.rate - rate) * math.exp(-seconds / ADJUSTMENT_SECONDS)
        else:
            self.stated_rate = min(rate, _FAST_RATE)
        self.rate, self.sampled_at, self.byte_count = rate, now, 0


class BandwidthBudget:
    """Admits large transfers in one direction while their expected rates fit into a budget.

    The caller asks `request_capacity` before each transfer, reports its start, progress and end,
    and calls `adjust_rate` periodically. Rates are in bytes a second.
    """

    def __init__(self) -> None:
        self.worker_count = 0
        self._has_grown = False
        """At the last adjustment."""
        self._burst_count = 0
        self._max_transfer_demand = _FAST_RATE
        self._transfers: dict[Hashable, _Transfer] = {}
        self._has_refused = False
        self._peak_throughput, self._count_at_peak = 0.0, 0

    @property
    def _max_fast_count(self) -> int:
        return max(_FAST_TRANSFERS_PER_WORKER * max(1, self.worker_count), self._burst_count)

    def allow_burst(self, required_rate: float) -> None:
        """Start with a budget for the paced downloads of a round, even with few workers.

        A budget that had to grow first would hold them back, and later release them together.
        """
        count = math.ceil(_BURST_FACTOR * required_rate / _FAST_RATE)
        self._burst_count = min(count, _MAX_BURST_COUNT)

    @property
    def rate(self) -> float:
        return self._max_transfer_demand * self._max_fast_count

    @property
    def throughput(self) -> float:
        return sum(item.rate for item in self._transfers.values())

    @property
    def stated_rate(self) -> float:
        return sum(item.stated_rate for item in self._transfers.values())

    @property
    def expected_throughput(self) -> float:
        """Socket buffers can make a full link's budget grow too, so growth promises little."""
        return self.throughput * (_EXPECTED_GROWTH_FACTOR if self._has_grown else 1)

    @property
    def is_idle(self) -> bool:
        """Whether `adjust_rate` would change nothing."""
        is_reset = self._max_transfer_demand <= _FAST_RATE and not self._peak_throughput
        return is_reset and not (self._transfers or self._has_refused)

    @property
    def are_transfers_slowed(self) -> bool:
        """Whether nearly all run far below their stated rates. A policer shows no other sign."""
        stated = [item for item in self._transfers.values() if not item.is_unmeasured]
        slowed_count = sum(item.lag_bytes > PIECE_BYTES for item in stated)
        return slowed_count >= max(_MIN_SLOWED_COUNT, _MIN_SLOWED_FRACTION * len(stated))

    def _list_counted_transfers(self) -> list[_Transfer]:
        return [item for item in self._transfers.values() if not item.is_exempt]

    def start_transfer(self, key: Hashable, rate: int, now: float, *, is_exempt: bool) -> None:
        """`rate` is what the site expects. If it is 0, the first sample takes its place.

        An exempt transfer uses no budget, because waiting for it to end would take too long.
        """
        stated_rate = min(rate, _FAST_RATE)
        self._transfers[key] = _Transfer(
            stated_rate, stated_rate or _FAST_RATE, now, is_exempt, is_unmeasured=not rate
        )

    def record_progress(self, key: Hashable, byte_count: int, now: float) -> None:
        self._transfers.setdefault(key, _Transfer(0.0, 0.0, now)).add_bytes(byte_count, now)

    def end_transfer(self, key: Hashable) -> None:
        self._transfers.pop(key, None)

    def request_capacity(self, fraction: float = 1.0) -> bool:
        """Whether one more transfer may start within `fraction` of the budget."""
        transfers = self._list_counted_transfers()
        load = sum(min(1.0, item.demand / self._max_transfer_demand) for item in transfers)
        self._has_refused |= load >= self._max_fast_count
        return load < fraction * self._max_fast_count

    def adjust_rate(
        self, now: float, idle_fraction: float, *, is_link_full: bool, required_rate: float = 0.0
    ) -> None:
        """Call every `ADJUSTMENT_SECONDS`. It also forgets the transfers that no worker reports.

        `idle_fraction` includes the node's unused share of cores that other programs fill.
        `required_rate` is the node's share of all jobs' rounds. A lack of CPU never keeps the
        budget below it, because the waiting sites would then miss their deadlines for certain.
        """
        self._transfers = {
            key: transfer
            for key, transfer in self._transfers.items()
            if now - transfer.sampled_at < 2 * ADJUSTMENT_SECONDS
        }
        transfers, rate = self._list_counted_transfers(), self.rate
        previous_demand, self._has_grown = self._max_transfer_demand, False
        if not self._has_refused:
            # The next burst has other sites, and could start all of them before the first sample.
            self._max_transfer_demand = min(self._max_transfer_demand, _FAST_RATE)
            self._peak_throughput = 0.0
            return
        throughput = sum(item.rate for item in transfers)
        if throughput > _ADJUSTMENT_FACTOR * self._peak_throughput:
            self._peak_throughput = throughput
            self._count_at_peak = max(len(transfers), self._max_fast_count)
        # Sites that state no rate demand only what they get, so their number must show a full link.
        unmeasured_count = sum(item.is_unmeasured for item in transfers)
        has_excess = unmeasured_count > _MAX_COUNT_GROWTH * self._count_at_peak
        min_rate = _REQUIRED_RATE_FACTOR * required_rate
        if has_excess and throughput > self._peak_throughput / 2:
            rate = min(rate, throughput / _ADJUSTMENT_FACTOR)
        elif is_link_full:
            rate = min(rate, throughput)
        elif rate < min_rate:
            rate *= _ADJUSTMENT_FACTOR
        elif idle_fraction < _MIN_IDLE_FRACTION:
            # Running transfers end slowly, so repeated steps from `rate` would overshoot.
            demand = sum(item.demand for item in transfers)
            rate = min(rate, max(demand / _ADJUSTMENT_FACTOR, min_rate))
        elif idle_fraction > 2 * _MIN_IDLE_FRACTION:
            rate *= _ADJUSTMENT_FACTOR
        rate = min(rate, _MAX_OVERSUBSCRIPTION * throughput)
        self._max_transfer_demand = max(
            rate / self._max_fast_count, _FAST_RATE / _FAST_TRANSFERS_PER_WORKER
        )
        self._has_grown, self._has_refused = self._max_transfer_demand > previous_demand, False
        logger.debug(
            "transfer_count=%d throughput=%.0f idle_fraction=%.2f is_link_full=%d budget=%.0f",
            len(self._transfers),
            throughput,
            idle_fraction,
            is_link_full,
            self.rate,
        )
