"""The cluster clock. A new leader continues the old leader's time, so skew moves no deadline."""

import time

from secagg.concurrency import get_monotonic_time


class ClusterClock:
    def __init__(self) -> None:
        self._offset = time.time() - get_monotonic_time()
        self._epoch = 0

    def get_time(self) -> float:
        return get_monotonic_time() + self._offset

    def follow_leader(self, epoch: int, leader_time: float) -> None:
        """Within an epoch the least delayed update wins, which is the one with the most offset."""
        offset = leader_time - get_monotonic_time()
        self._offset = max(offset, self._offset) if epoch == self._epoch else offset
        self._epoch = epoch

    def advance_to(self, minimum_time: float) -> None:
        self._offset = max(self._offset, minimum_time - get_monotonic_time())
