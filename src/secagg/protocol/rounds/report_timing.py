"""What the wait for trainers costs the other sites' uploads, from the sites' measured links.

Under a measured plan, every upload starts after the last report. If that is too late for one, the
remedies are, in this order: the extended upload deadline, an early plan (`early_plan_timing`), and
a deferral. Sites are identified by position.
"""

import dataclasses
import statistics
from collections.abc import Collection, Iterable

from secagg.protocol.messages import Report
from secagg.protocol.rounds.pacing import (
    RATE_VARIATION,
    assume_peak_rates,
    get_download_bytes_left,
    get_transfer_seconds,
)
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.publication_reserve import get_planned_upload_deadline
from secagg.protocol.rounds.view import RunView, StateView

_UPLOAD_RESERVE_FACTOR = 1.25
"""Of an upload's duration: with this much time, it is safe."""
RATE_MARGIN = 1.1
"""With less than this, an upload counts as late, because a link's rate varies."""
_SHARED_RATE_MARGIN = 1.05
"""The same for uploads that share a noise budget, whose links are rarely all slower at once."""
_RELEASED_SHARE = 3 / 4
"""Of its noise variance, by a site that sends at least one bit plane more than planned."""


@dataclasses.dataclass(frozen=True)
class ReportTiming:
    """Predicts which uploads a measured plan would make late.

    The report planner uses it to decide how long to wait for trainers. It holds the estimates of
    one moment in the report phase, and changes no state.
    """

    view: StateView
    run: RunView
    presence: Presence
    now: float

    def get_report(self, position: int) -> Report:
        return self.presence.get_report(self.run.context.sample[position])

    def estimate_upload_seconds(self, position: int) -> float:
        """With the wait behind the uploads of the site's other jobs."""
        report = self.get_report(position)
        wait_seconds = get_transfer_seconds((report.competing_upload_bytes, report.upload_rate))
        return wait_seconds + self._estimate_upload_seconds(report)

    def _estimate_upload_seconds(self, report: Report) -> float:
        """Under a measured plan."""
        pacing = self.view.expected_pacing
        size = pacing.narrow_upload_size if pacing.is_slow_link(report) else pacing.upload_size
        return get_transfer_seconds((size, report.upload_rate))

    @property
    def queue_seconds(self) -> float:
        """The time that the nodes need for all uploads of a measured plan."""
        last_upload = self.view.state.last_upload
        return last_upload.seconds if last_upload else 0.0

    def get_site_deadline(self, position: int) -> float:
        """Return until when the site's own link lets it report."""
        run, attempt = self.run, self.run.attempt
        report = assume_peak_rates(self.get_report(position), RATE_VARIATION)
        if run.is_early:
            upload = (run.upload_format.get_upload_size(position), report.upload_rate)
            return attempt.upload_deadline - get_transfer_seconds(upload)
        # With this reserve, a hung trainer does not defer uploads that take only seconds.
        min_reserve_seconds = 0.0 if attempt.may_plan_early else self.view.pacing.small_sum_seconds
        reserve_seconds = max(min_reserve_seconds, self._estimate_upload_seconds(report))
        return attempt.upload_deadline - reserve_seconds

    def limit_site_deadline(self, site_deadline: float, reporters: Collection[int]) -> float:
        """Advance `site_deadline` if the uploads after it would leave no time for a failover.

        It stays if it makes them late anyway, because an early plan or a deferral then follows.
        A trainer that keeps the deadline of its `KeysRequest` is never affected.
        """
        attempt = self.run.attempt
        deadline = get_planned_upload_deadline(attempt)
        if self.now < site_deadline - (attempt.extended_upload_deadline - deadline):
            return site_deadline  # This spares the estimates of all reporters in most steps.
        seconds = max([self.queue_seconds, *map(self.estimate_upload_seconds, reporters)])
        later = dataclasses.replace(self, now=site_deadline)
        if not later.ends_in_time(seconds, attempt.extended_upload_deadline):
            return site_deadline
        latest_time = deadline - attempt.settings.heartbeat_seconds - RATE_MARGIN * seconds
        if attempt.may_plan_early:
            small_sum_seconds = self.view.pacing.small_sum_seconds
            latest_time = max(latest_time, attempt.upload_deadline - small_sum_seconds)
        return min(site_deadline, latest_time)

    def get_download_seconds(self, position: int) -> float | None:
        """Return how long the site's download will still take, or None if it has none."""
        report = self.get_report(position)
        download_size = get_download_bytes_left(report, self.view.pacing.base_version)
        return (
            get_transfer_seconds((download_size, report.download_rate)) if download_size else None
        )

    def list_timely_sites(self, report_times: dict[int, float]) -> list[int]:
        """Return the sites that had ample time for their uploads when they reported."""
        return [
            position
            for position, reported_at in report_times.items()
            if _UPLOAD_RESERVE_FACTOR * self._estimate_upload_seconds(self.get_report(position))
            < self.run.attempt.upload_deadline - reported_at
        ]

    def needs_extension(self, positions: Iterable[int]) -> bool:
        """Whether a plan that is measured now leaves an upload less than its usual reserve."""
        seconds = max([self.queue_seconds, *map(self.estimate_upload_seconds, positions)])
        reserve_seconds = self.view.pacing.small_sum_seconds + _UPLOAD_RESERVE_FACTOR * seconds
        return self.now + reserve_seconds > self.run.attempt.upload_deadline

    def list_late_uploads(self, positions: Collection[int], deadline: float) -> list[int]:
        """Return the sites whose uploads would miss `deadline` if a plan were measured now."""
        # If the queue is that long, the nodes are too slow for any attempt.
        is_queue_bounded = self.queue_seconds < self.view.pacing.window_seconds / 2
        queue_seconds = self.queue_seconds if is_queue_bounded else 0.0

        def is_late(position: int) -> bool:
            seconds = self.estimate_upload_seconds(position)
            return not self.ends_in_time(max(seconds, queue_seconds), deadline)

        late_positions = list(filter(is_late, positions))
        if not late_positions or not self.ends_in_time(queue_seconds, deadline):
            return late_positions
        return [] if self._can_omit_slices(late_positions, positions, deadline) else late_positions

    def _can_omit_slices(
        self, late_positions: Iterable[int], positions: Iterable[int], deadline: float
    ) -> bool:
        """Whether bit planes like the last plan's would end the late uploads in time.

        Each must keep the usual margin at its minimum size. And each bit that one omits multiplies
        its share of the noise by 4, for which the slow sites with ample time must make up.
        """
        last_upload, pacing = self.view.state.last_upload, self.view.expected_pacing
        if last_upload is None or not last_upload.plane_byte_count:
            return False
        settings, excess_share = self.run.attempt.settings, 0.0
        seconds_left = deadline - self.now - settings.heartbeat_seconds
        for report in map(self.get_report, late_positions):
            size = report.competing_upload_bytes + pacing.narrow_upload_size
            min_size = size - last_upload.omissible_byte_count
            min_seconds = get_transfer_seconds((min_size, report.upload_rate))
            if not pacing.is_slow_link(report) or not self.ends_in_time(min_seconds, deadline):
                return False
            sent_size = seconds_left * report.upload_rate / _SHARED_RATE_MARGIN
            missing_size = max(0.0, size - sent_size)
            excess_share += 4 ** (missing_size / last_upload.plane_byte_count) - 1
        # Near the deadline, no site sends a slice beyond the plan.
        ample_seconds = (
            seconds_left - 2 * settings.liveness_timeout_seconds
        ) / _UPLOAD_RESERVE_FACTOR
        durations = [
            self._estimate_upload_seconds(report)
            for report in map(self.get_report, positions)
            if pacing.is_slow_link(report)
        ]
        # A much faster upload is not narrow, and so has no share.
        min_narrow_seconds = statistics.median_high(durations) / RATE_VARIATION
        ample_count = sum(min_narrow_seconds < item <= ample_seconds for item in durations)
        return excess_share < _RELEASED_SHARE * ample_count

    def ends_in_time(self, upload_seconds: float, deadline: float) -> bool:
        start = self.now + self.run.attempt.settings.heartbeat_seconds
        return start + RATE_MARGIN * upload_seconds <= deadline
