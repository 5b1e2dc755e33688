"""The rates that a pacer has granted, by the rates that sites state.

A reservation ends by the clock, so a stalled transfer delays no other.
"""

from dataclasses import dataclass

_MAX_RATE_FRACTION = 0.25
"""Of the node's rate. A faster transfer counts at this rate, and for a longer time."""


@dataclass(frozen=True)
class _Reservation:
    rate: float
    ends_at: float


class RateReservations:
    def __init__(self) -> None:
        self._reservations: list[_Reservation] = []

    def get_rate(self, now: float) -> float:
        self._reservations = [item for item in self._reservations if item.ends_at > now]
        return sum(item.rate for item in self._reservations)

    def has_capacity(self, rate: int, node_rate: float, now: float) -> bool:
        """Whether one more transfer brings the reserved rate nearer to `node_rate`."""
        return self.get_rate(now) + min(rate, _MAX_RATE_FRACTION * node_rate) / 2 < node_rate

    def get_size(self, now: float, end_time: float) -> float:
        """Return the bytes that the started transfers move from `now` to `end_time`."""
        return sum(
            item.rate * max(0.0, min(item.ends_at, end_time) - now) for item in self._reservations
        )

    def add_transfer(self, size: int, rate: int, node_rate: float, now: float) -> None:
        reserved_rate = min(rate, _MAX_RATE_FRACTION * node_rate)
        self._reservations.append(_Reservation(reserved_rate, now + size / reserved_rate))
