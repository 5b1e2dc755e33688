"""Whether a site with given link rates and training time uploads in time."""

from dataclasses import dataclass

from secagg.protocol.rounds.pacing import Pacing, get_slack_seconds, get_transfer_seconds, is_slow
from secagg.protocol.settings import Settings

_SAFE_WINDOW_FRACTION = 0.9
"""The rest of the upload window is for the key exchange, masking and variation of the link."""


@dataclass(frozen=True, kw_only=True)
class DeadlineEstimate:
    """Rates are in bytes a second. The sizes in `pacing` are those of the head version."""

    settings: Settings
    pacing: Pacing
    download_rate: int
    upload_rate: int

    @property
    def safe_seconds(self) -> float:
        return _SAFE_WINDOW_FRACTION * self.pacing.window_seconds

    @property
    def model_seconds(self) -> float:
        return get_transfer_seconds((self.pacing.model_size, self.download_rate))

    @property
    def is_slow(self) -> bool:
        """A slow link prefetches, and the leader may narrow its upload."""
        return is_slow(
            self.pacing.window_seconds,
            (self.pacing.model_size, self.download_rate),
            (self.pacing.upload_size, self.upload_rate),
        )

    @property
    def download_seconds(self) -> float:
        """A slow link fetches the model during the previous round, then the rest and the delta."""
        if not self.is_slow:
            return self.model_seconds
        prefetch = (self.pacing.model_size, self.download_rate)
        remaining_seconds = max(0.0, -get_slack_seconds(self.settings.round_seconds, prefetch))
        delta_seconds = get_transfer_seconds((self.pacing.delta_size, self.download_rate))
        return min(self.model_seconds, remaining_seconds + delta_seconds)

    def get_upload_seconds(self, *, is_narrow: bool) -> float:
        size = self.pacing.narrow_upload_size if is_narrow else self.pacing.upload_size
        return get_transfer_seconds((size, self.upload_rate))

    def get_transfer_total(self, *, is_narrow: bool) -> float:
        return self.download_seconds + self.get_upload_seconds(is_narrow=is_narrow)
