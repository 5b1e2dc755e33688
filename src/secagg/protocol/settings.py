"""Operational settings: timing and the averaged metrics. They are not signed."""

from functools import cached_property

from secagg.protocol.wire import Document

MAX_METRIC_COUNT = 32


class Settings(Document, frozen=True, kw_only=True):
    round_seconds: float = 600.0
    """8 to 86,400. An attempt publishes or aborts within this time."""
    back_to_back: bool = False
    max_versions: int | None = None
    """No attempt opens once this version is published."""
    metrics: tuple[str, ...] = ("loss",)
    """Names of the training metrics that are averaged under the masks."""
    paused: bool = False

    @cached_property
    def liveness_timeout_seconds(self) -> float:
        """A connection that carries no message for this long is treated as lost."""
        return min(max(self.round_seconds / 40, 2.0), 15.0)

    @cached_property
    def heartbeat_seconds(self) -> float:
        return self.liveness_timeout_seconds / 5

    @cached_property
    def probe_seconds(self) -> float:
        """How long a round waits for a site to measure its link."""
        return self.round_seconds / 20

    @cached_property
    def upload_window_seconds(self) -> float:
        """Time from opening to the upload deadline. The rest is for unmasking and one failover."""
        reserve_seconds = max(self.round_seconds / 20, min(self.round_seconds * 0.4, 6.0))
        return self.round_seconds - reserve_seconds
