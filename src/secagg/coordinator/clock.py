"""The cluster clock. A new leader continues the old leader's time, so skew moves no deadline.

It never goes back, even after a wrong wall clock, so it dates no version or command.
"""

import math
import time
from collections import deque

from secagg.concurrency import get_monotonic_time

_WINDOW_UPDATE_COUNT = 64
"""Older updates expire, because this machine's clock may run faster than the leader's."""
_BURST_SECONDS = 2.0
"""A process that resumes reads its buffered updates, whose times are old, within this time."""


class ClusterClock:
    def __init__(self) -> None:
        self._offset = time.time() - get_monotonic_time()
        self._epoch = 0
        self._recent_offsets: deque[float] = deque(maxlen=_WINDOW_UPDATE_COUNT)
        self._known_time = math.inf
        """The latest time that a leader has stated, which may be this replica."""
        self._behind_since: float | None = None

    def get_time(self) -> float:
        return get_monotonic_time() + self._offset

    def follow_leader(self, epoch: int, leader_time: float) -> None:
        """The least delayed of the epoch's recent updates wins, which has the largest offset.

        Updates that may have waited in a buffer set the clock back only after `_BURST_SECONDS`.
        """
        now = get_monotonic_time()
        if epoch != self._epoch:
            self._epoch, self._behind_since = epoch, None
            self._recent_offsets.clear()
        self._recent_offsets.append(leader_time - now)
        offset = max(self._recent_offsets)
        may_be_buffered, self._known_time = leader_time >= self._known_time, leader_time
        if offset < self._offset and may_be_buffered:
            self._behind_since = now if self._behind_since is None else self._behind_since
            if now < self._behind_since + _BURST_SECONDS:
                return
        self._offset, self._behind_since = offset, None

    def advance_to(self, minimum_time: float) -> None:
        self._offset = max(self._offset, minimum_time - get_monotonic_time())
        self._known_time, self._behind_since = minimum_time, None
