"""Whether a site with given link rates and training time uploads before the deadline."""

from dataclasses import dataclass

from secagg.protocol.messages import Report
from secagg.protocol.rounds.pacing import PREFETCH_FRACTION, get_transfer_seconds, plan_dropped_bits
from secagg.protocol.settings import Settings

_SAFE_WINDOW_FRACTION = 0.9
"""The rest of the upload window is for the key exchange, masking and variation of the link."""
_SLOW_SITE_FRACTION = 0.1
"""Assumed fraction of the sample that shares the noise budget of narrow uploads with this site."""
_ASSUMED_DELTA_FRACTION = 0.6
"""Of the model's size, until a version has a delta."""


@dataclass(frozen=True, kw_only=True)
class DeadlineEstimate:
    """Rates are in bytes a second. The sizes are those of the head version."""

    settings: Settings
    sample_size: int
    parameter_count: int
    model_size: int
    delta_size: int | None
    download_rate: int
    upload_rate: int

    @property
    def safe_seconds(self) -> float:
        return _SAFE_WINDOW_FRACTION * self.settings.upload_window_seconds

    @property
    def model_seconds(self) -> float:
        return get_transfer_seconds(self.model_size, self.download_rate)

    @property
    def is_prefetching(self) -> bool:
        return self.model_seconds > PREFETCH_FRACTION * self.settings.round_seconds

    @property
    def download_seconds(self) -> float:
        """A slow link fetches the model during the previous round, then the rest and the delta."""
        if not self.is_prefetching:
            return self.model_seconds
        delta_size = self.delta_size or _ASSUMED_DELTA_FRACTION * self.model_size
        remaining_seconds = max(0.0, self.model_seconds - self.settings.round_seconds)
        delta_seconds = get_transfer_seconds(delta_size, self.download_rate)
        return min(self.model_seconds, remaining_seconds + delta_seconds)

    @property
    def narrow_bits(self) -> int:
        """The upload width that the leader would choose if this link is among the slowest."""
        slow_count = max(1, round(_SLOW_SITE_FRACTION * self.sample_size))
        reports = [Report(upload_rate=self.upload_rate)] * slow_count
        reports += [Report()] * (self.sample_size - slow_count)
        dropped_bits = plan_dropped_bits(
            dict(enumerate(reports)),
            self.settings,
            sample_size=self.sample_size,
            parameter_count=self.parameter_count,
            base_version=0,
            seconds_left=self.settings.upload_window_seconds,
        )
        return self.settings.modulus_bits - dropped_bits[0]

    def get_upload_seconds(self, bits: int) -> float:
        return get_transfer_seconds(self.parameter_count * bits / 8, self.upload_rate)

    def get_transfer_total(self, bits: int) -> float:
        return self.download_seconds + self.get_upload_seconds(bits)
