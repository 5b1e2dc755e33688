"""Spreads a node's fast uploads over the time that the slowest link needs anyway.

All sites ask at once, but only the slowest links are on the critical path. The others start at the
constant rate that ends them well before the slowest upload. All times are cluster times.
"""

from collections.abc import Callable

from secagg.coordinator.ingest.rate_reservations import RateReservations
from secagg.protocol.rounds.pacing import RATE_VARIATION, SLOW_FRACTION

_TARGET_FRACTION = 0.65
"""Of the slow uploads' duration. In the rest, a vanished site's lease ends, a lost node's uploads
are repeated, or a node that has become slow completes its own."""
_TAPER_FRACTION = 0.1
"""Of that duration. The rate aims this much earlier, and then falls, so that no burst remains."""
_MIN_PHASE_FRACTION = SLOW_FRACTION / 2
"""Of the upload window. A shorter estimate may come from probes that measured only latency."""
_ARRIVAL_SECONDS = 2.0
"""The required rate is unknown until the sites' requests have arrived."""


class UploadPacer:
    def __init__(
        self,
        started_at: float,
        deadline: float,
        window_seconds: float,
        get_time: Callable[[], float],
    ) -> None:
        """`started_at` and `deadline` are those of the upload phase."""
        self._get_time = get_time
        self._started_at, self._deadline = started_at, deadline
        self._min_phase_seconds = _MIN_PHASE_FRACTION * window_seconds
        self.expected_end = deadline
        """The leader's `earliest_upload_end`. At the deadline, nothing is paced."""
        self._reservations = RateReservations()

    def _get_target_time(self) -> float:
        """Return the time by which the paced uploads should end."""
        phase_seconds = self.expected_end - self._started_at
        if phase_seconds < self._min_phase_seconds or self.expected_end >= self._deadline:
            return self._started_at
        return self._started_at + _TARGET_FRACTION * phase_seconds

    @property
    def max_wait_seconds(self) -> float:
        """How long the waiting uploads may take without a risk for the end of the phase."""
        now, target_time = self._get_time(), self._get_target_time()
        if target_time == self._started_at:
            return 0.0
        return max(target_time - now, (self.expected_end - now) / RATE_VARIATION)

    def _get_required_rate(self, waiting_size: int, now: float) -> float:
        """Return the rate that ends nearly all uploads by the target time, which is after `now`."""
        taper_seconds = _TAPER_FRACTION * (self.expected_end - self._started_at)
        seconds = max(self._get_target_time() - taper_seconds - now, taper_seconds)
        return (waiting_size + self._reservations.get_size(now, now + seconds)) / seconds

    def can_start(self, size: int, rate: int, waiting_size: int) -> bool:
        """`waiting_size` is that of all waiting uploads, this one included. `rate` may be 0."""
        now = self._get_time()
        if not rate or now + size / rate >= self._get_target_time():
            return True
        if now + RATE_VARIATION * size / rate >= self.expected_end:
            return True
        if now < self._started_at + _ARRIVAL_SECONDS:
            return False
        required_rate = self._get_required_rate(waiting_size, now)
        return self._reservations.has_capacity(rate, required_rate, now)

    def has_slack(self, size: int, rate: int, delay_seconds: float) -> bool:
        """Whether an upload that starts this much later ends in time even at half of `rate`."""
        end_time = self._get_time() + delay_seconds + RATE_VARIATION * size / rate
        return self._get_target_time() > self._started_at and end_time < self.expected_end

    def record_start(self, size: int, rate: int, waiting_size: int) -> None:
        """The arguments are those of `can_start`."""
        now = self._get_time()
        if not rate or now >= self._get_target_time():
            return
        self._reservations.add_transfer(size, rate, self._get_required_rate(waiting_size, now), now)
