"""Operational settings: timing and the averaged metrics. They are not signed."""

import re
from collections.abc import Sequence
from functools import cached_property

from msgspec.structs import replace

from secagg.errors import ConfigurationError
from secagg.protocol.wire import Document

MAX_METRIC_COUNT = 32
METRIC_PATTERN = re.compile(r"[A-Za-z_][A-Za-z0-9_./@-]{0,63}")
ROUND_SECONDS_RANGE = (8, 86_400)
MAX_VERSIONS_RANGE = (1, 10**9)
METRICS_RULE = (
    f"at most {MAX_METRIC_COUNT} distinct names separated by commas, each matching "
    f"{METRIC_PATTERN.pattern}"
)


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


def are_metrics_valid(names: Sequence[str]) -> bool:
    is_distinct = len(set(names)) == len(names) <= MAX_METRIC_COUNT
    return is_distinct and all(map(METRIC_PATTERN.fullmatch, names))


def _list_broken_rules(settings: Settings) -> dict[str, str]:
    """Return what each invalid field must hold, by its name."""
    rules = {}
    for key, value, (minimum, maximum) in (
        ("round_seconds", settings.round_seconds, ROUND_SECONDS_RANGE),
        ("max_versions", settings.max_versions, MAX_VERSIONS_RANGE),
    ):
        if value is not None and not minimum <= value <= maximum:
            rules[key] = f"a number from {minimum} to {maximum}"
    return rules if are_metrics_valid(settings.metrics) else rules | {"metrics": METRICS_RULE}


def validate_settings(settings: Settings) -> Settings:
    for key, rule in _list_broken_rules(settings).items():
        raise ConfigurationError(
            f"{key}={getattr(settings, key)!r:.100} is invalid: expected {rule}"
        )
    return settings


def repair_settings(settings: Settings) -> Settings:
    """Releases before 0.5.0 committed invalid values. Each gets its default, and the job pauses."""
    defaults = {key: getattr(Settings(), key) for key in _list_broken_rules(settings)}
    return replace(settings, **defaults, paused=True) if defaults else settings
