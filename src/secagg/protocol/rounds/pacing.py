"""A transfer's slack, and every decision that derives from it.

Slack is the time until a deadline minus the predicted duration of the transfers before it. An
unmeasured rate counts as infinite, so a site is never narrowed or cut off without evidence.

A link is slow if the whole model and a full-width upload take more than `SLOW_FRACTION` of the
upload window. It is usable if a coarse delta and a narrow upload fit the window at `RATE_VARIATION`
times its rates, and proven slow if it is slow even at the upper bounds of its rates.

If one site's link is proven slow, the sites on slow, usable links get narrow uploads even if they
would meet the deadline, because the round waits for them. The delta is coarse if such a proven site
has posted keys in this attempt, or is announced and online.

The leader stops waiting for a site whose slack stays negative at its peak rates, unless its node is
failing over. It tells the site to stop if the slack stays negative even at twice those rates.
"""

import dataclasses
import math
import statistics
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from typing import Self

from msgspec.structs import replace

from secagg.protocol.manifest import Manifest
from secagg.protocol.messages import Report
from secagg.protocol.rounds.rates import MIN_MEASURED_BYTES
from secagg.protocol.settings import Settings
from secagg.protocol.vector.encoding import estimate_upload_size

MIN_QUEUED_BYTES = 4 * 2**20
"""A smaller transfer never waits for its turn at a node."""
SLOW_FRACTION = 1 / 3
"""Transfers that take more than this fraction of the available time are slow."""
RATE_VARIATION = 2.0
"""A link's rate may differ from its measured rate by this factor, in either direction."""
_COARSE_DELTA_BITS = 13
"""For each parameter: the coarse delta of a dense update."""
_UPLOAD_RESERVE_FACTOR = 1.25
"""Of the expected duration of the upload phase."""
_MIN_NARROW_FRACTION = 0.05
"""Of the window. Narrowing a shorter upload would spend accuracy and save almost no time."""
_UNRELIABLE_SITE_FRACTION = 0.04
"""Of a sample. It exceeds the slow links of one node, if a tenth of the links is slow."""

Transfer = tuple[float, float]
"""The bytes left, and the rate in bytes a second or 0."""


def get_transfer_seconds(*transfers: Transfer) -> float:
    return sum(byte_count / rate for byte_count, rate in transfers if rate)


def get_slack_seconds(seconds_left: float, *transfers: Transfer) -> float:
    """Return the time that remains after `transfers`, which run in sequence; negative if late."""
    return seconds_left - get_transfer_seconds(*transfers)


def is_slow(seconds_left: float, *transfers: Transfer) -> bool:
    return get_slack_seconds(SLOW_FRACTION * seconds_left, *transfers) < 0


def estimate_min_phase_seconds(durations: Collection[float]) -> float:
    """Return how long a phase lasts even if its slowest sites vanish, speed up or send less.

    `durations` are the sites' predicted ones. The longest few count with half of their value.
    """
    unreliable_count = math.ceil(_UNRELIABLE_SITE_FRACTION * len(durations))
    return max(
        (
            seconds / RATE_VARIATION if index < unreliable_count else seconds
            for index, seconds in enumerate(sorted(durations, reverse=True))
        ),
        default=0.0,
    )


def get_site_slack(
    seconds_left: float, report: Report, download_size: float, upload_size: float
) -> float:
    """Return the time that the site's transfers leave for its training."""
    return get_slack_seconds(
        seconds_left, (download_size, report.download_rate), (upload_size, report.upload_rate)
    )


def get_download_bytes_left(report: Report, version: int) -> int:
    """Return 0 if the site has not yet planned the download of `version`."""
    return report.download_bytes_left if report.target_version == version else 0


def assume_peak_rates(report: Report, max_factor: float = math.inf) -> Report:
    """Replace each measured rate by its peak, up to `max_factor` times that rate."""

    def select_rate(rate: int, peak_rate: int) -> int:
        return int(min(max(rate, peak_rate), max_factor * rate)) if rate else 0

    return replace(
        report,
        download_rate=select_rate(report.download_rate, report.peak_download_rate),
        upload_rate=select_rate(report.upload_rate, report.peak_upload_rate),
    )


@dataclass(frozen=True, kw_only=True)
class Pacing:
    """Predicts from a site's reported rates how long its transfers in one round take.

    The fields are the sizes in bytes and the time limit of a round on the version `base_version`.
    The object is immutable, so the methods that refine a size return a copy.
    """

    window_seconds: float
    small_sum_seconds: float
    """The time that a round allows from the last report to the first upload."""
    base_version: int
    model_size: int
    delta_size: int
    """The download of a site that has prefetched the previous version."""
    upload_size: int
    narrow_upload_size: int

    @classmethod
    def from_manifest(cls, head: Manifest, parameter_count: int, settings: Settings) -> Self:
        return cls(
            window_seconds=settings.upload_window_seconds,
            small_sum_seconds=settings.liveness_timeout_seconds,
            base_version=head.version,
            model_size=head.model.size,
            delta_size=min(
                (head.delta or head.model).size, parameter_count * _COARSE_DELTA_BITS // 8
            ),
            upload_size=estimate_upload_size(parameter_count, is_narrow=False),
            narrow_upload_size=estimate_upload_size(parameter_count, is_narrow=True),
        )

    def shorten_window(self, seconds: float) -> Self:
        return dataclasses.replace(self, window_seconds=self.window_seconds - seconds)

    def scale_uploads(self, upload_size: int, narrow_size: int = 0) -> Self:
        """Replace the estimates by the sizes under a plan. `narrow_size` is 0 if it is unknown.

        A plan omits unchanged segments. What it adds is in wide tensors, which are not narrowed.
        """
        narrow_size = narrow_size or max(
            self.narrow_upload_size * upload_size // max(self.upload_size, 1),
            upload_size - (self.upload_size - self.narrow_upload_size),
        )
        return dataclasses.replace(self, upload_size=upload_size, narrow_upload_size=narrow_size)

    def include_wide_tensors(self, upload_size: int, narrow_size: int) -> Self:
        """Adopt the sizes of an earlier plan if they exceed the estimate.

        A nonnegative tensor takes about three times the usual bits, which only a plan shows.
        """
        is_larger = upload_size > self.upload_size
        return self.scale_uploads(upload_size, narrow_size) if is_larger else self

    @property
    def is_measurable(self) -> bool:
        return min(self.model_size, self.upload_size) >= MIN_MEASURED_BYTES

    def get_report_timeout(self, report: Report, probe_seconds: float) -> float:
        """Return how long after its announcement a site may take to report its plan and its rates.

        A site with a plan is probing, and the smallest probes of a small model take long on a
        slow link. The result is 0 once the report is complete.
        """
        if not self.is_measurable:
            return 0.0
        if report.target_version != self.base_version:
            return probe_seconds
        has_rates = report.upload_rate and (report.download_rate or not report.download_bytes_left)
        return 0.0 if has_rates else SLOW_FRACTION * self.window_seconds

    def is_slow_link(self, report: Report) -> bool:
        """Whether the link would lengthen the round, and a round could count it nevertheless."""
        plain_transfers = (
            (self.model_size, report.download_rate),
            (self.upload_size, report.upload_rate),
        )
        best_slack_seconds = get_site_slack(
            RATE_VARIATION * self.window_seconds, report, self.delta_size, self.narrow_upload_size
        )
        return is_slow(self.window_seconds, *plain_transfers) and best_slack_seconds >= 0

    def has_slow_links(self, reports: Iterable[Report]) -> bool:
        """Whether the round may spend accuracy on slow links. `reports` are of live sites.

        Latency and load lower a measured rate too, so one site must have ruled them out.
        """
        return any(self.is_slow_link(item) and not item.may_have_fast_link for item in reports)

    def get_report_seconds(self, reports: Collection[Report], last_upload_seconds: float) -> float:
        """Return the time from the opening to the report deadline. `reports` are of the sample.

        The rest of the window, at most half of it, is for the small sums and the uploads. It
        follows the slowest link that the round can count, or the nodes' last throughput.
        """
        narrows_uploads = self.has_slow_links(reports)
        upload_seconds = last_upload_seconds
        for report in reports:
            best_rates = assume_peak_rates(report, RATE_VARIATION)
            if get_site_slack(self.window_seconds, best_rates, 0, self.narrow_upload_size) >= 0:
                is_narrow = narrows_uploads and self.is_slow_link(report)
                size = self.narrow_upload_size if is_narrow else self.upload_size
                seconds = get_transfer_seconds((size, report.upload_rate))
                upload_seconds = max(upload_seconds, seconds)
        reserve_seconds = self.small_sum_seconds + _UPLOAD_RESERVE_FACTOR * upload_seconds
        return self.window_seconds - min(reserve_seconds, self.window_seconds / 2)

    def select_narrow_positions(self, reports: Mapping[int, Report]) -> list[int]:
        """Spend the noise budget on the slow links that may finish last. Keys are positions.

        All uploads start together, so downloads and training no longer matter.
        """
        if not self.has_slow_links(reports.values()):
            return []
        seconds_by_position = {
            position: seconds
            for position, report in sorted(reports.items())
            if self.is_slow_link(report)
            and (seconds := get_transfer_seconds((self.upload_size, report.upload_rate)))
            > _MIN_NARROW_FRACTION * self.window_seconds
        }
        # The maximum would be one site's worst measurement, and would leave out its equals.
        typical_seconds = statistics.median_high(seconds_by_position.values() or [0.0])
        return [
            position
            for position, seconds in seconds_by_position.items()
            if RATE_VARIATION * seconds > min(typical_seconds, self.window_seconds)
        ]

    def get_opening_delay(self, report: Report) -> float:
        """Return how much later the round must open for the site to have a warm round's slack.

        It is 0 if the site would miss a warm round too, or its remaining transfers are not slow.
        """

        def get_slack(rates: Report, download_size: int) -> float:
            return get_site_slack(
                self.window_seconds, rates, download_size, self.narrow_upload_size
            )

        best_rates = assume_peak_rates(report, RATE_VARIATION)
        if not self.is_slow_link(report) or get_slack(best_rates, self.delta_size) < 0:
            return 0.0
        is_planned = report.target_version == self.base_version
        download_size = report.download_bytes_left + (0 if is_planned else self.delta_size)
        required_seconds = min(
            get_slack(report, self.delta_size), (1 - SLOW_FRACTION) * self.window_seconds
        )
        return max(0.0, required_seconds - get_slack(report, download_size))
