"""Decides whether corrupt uploads are the fault of the node. The caller passes the time."""

_MIN_SITE_COUNT = 2
"""One site that sends wrong bytes must not be able to degrade a node."""
_MIN_INTERMITTENT_SITE_COUNT = 3
_MIN_INTERMITTENT_FRACTION = 0.1
"""Of the node's sites. Both limits apply if intact uploads lie between the corrupt ones."""
_EXPIRY_ROUND_COUNT = 2
"""A degraded node receives no upload that could show its recovery."""


class CorruptionHistory:
    """The sites whose recent uploads were checked, and those that were corrupt, across runs."""

    def __init__(self) -> None:
        self._check_expiries: dict[int, float] = {}
        self._corruption_expiries: dict[int, float] = {}
        self._consecutive_indexes: set[int] = set()
        """The sites with a corrupt upload since the last intact upload."""

    def record_check(
        self, site_index: int, now: float, round_seconds: float, *, is_intact: bool
    ) -> None:
        expiry = self._check_expiries[site_index] = now + _EXPIRY_ROUND_COUNT * round_seconds
        if is_intact:
            self._consecutive_indexes.clear()
        else:
            self._consecutive_indexes.add(site_index)
            self._corruption_expiries[site_index] = expiry

    def is_node_faulty(self, now: float) -> bool:
        indexes = {index for index, expiry in self._corruption_expiries.items() if now < expiry}
        if len(indexes & self._consecutive_indexes) >= _MIN_SITE_COUNT:
            return True
        if len(indexes) < _MIN_INTERMITTENT_SITE_COUNT:
            return False
        site_count = sum(now < expiry for expiry in self._check_expiries.values())
        return len(indexes) >= _MIN_INTERMITTENT_FRACTION * site_count
