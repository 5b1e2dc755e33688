"""What the wait for trainers costs the other sites' uploads, from the sites' measured links.

Under a measured plan, every upload starts after the last report. Under an early plan, each starts
after its own site's report, but has more bits. Sites are identified by position.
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
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.vector.encoding import UploadFormat

_MEASURED_PLAN_BITS = 21
"""A typical width, which converts the headroom of an early plan to a factor of the size."""
_DEFAULT_HEADROOM_BITS = 3
_UPLOAD_RESERVE_FACTOR = 1.25
"""Of an upload's duration: with this much time, it is safe."""
_RATE_MARGIN = 1.1
"""With less than this, an upload counts as late, because a link's rate varies."""
_SHARED_RATE_MARGIN = 1.05
"""The same for uploads that share a noise budget, whose links are rarely all slower at once."""
_RELEASED_SHARE = 3 / 4
"""Of its noise variance, by a site that sends at least one bit plane more than planned."""
_TRAINING_FRACTION = 1 / 10
"""Of the upload window: the training time that is assumed for a site on a slow link."""


@dataclasses.dataclass(frozen=True)
class ReportTiming:
    """Compares a measured and an early plan by the times at which their uploads would end.

    The report planner uses it to decide how long to wait for trainers. It holds the estimates of
    one moment in the report phase, and changes no state.
    """

    view: StateView
    run: RunView
    presence: Presence
    now: float

    def _get_report(self, position: int) -> Report:
        return self.presence.get_report(self.run.context.sample[position])

    def _estimate_upload_seconds(self, report: Report) -> float:
        """Under a measured plan."""
        pacing = self.view.expected_pacing
        size = pacing.narrow_upload_size if pacing.is_slow_link(report) else pacing.upload_size
        return get_transfer_seconds((size, report.upload_rate))

    @property
    def _queue_seconds(self) -> float:
        """The time that the nodes need for all uploads of a measured plan."""
        last_upload = self.view.state.last_upload
        return last_upload.seconds if last_upload else 0.0

    @property
    def _early_size_factor(self) -> float:
        forecast = self.view.state.forecast
        headroom_bits = forecast.headroom_bits if forecast else _DEFAULT_HEADROOM_BITS
        return 1 + headroom_bits / _MEASURED_PLAN_BITS

    @property
    def _expected_report_time(self) -> float:
        """When the last report over a link that is not slow comes, if the last round repeats."""
        return self.run.attempt.opened_at + self.view.state.last_report_seconds

    @property
    def _is_last_round_predictive(self) -> bool:
        return self.now < self._expected_report_time + self.view.pacing.small_sum_seconds

    def get_site_deadline(self, position: int) -> float:
        """Return until when the site's own link lets it report."""
        run, attempt = self.run, self.run.attempt
        report = assume_peak_rates(self._get_report(position), RATE_VARIATION)
        if run.is_early:
            upload = (run.upload_format.get_upload_size(position), report.upload_rate)
            return attempt.upload_deadline - get_transfer_seconds(upload)
        # With this reserve, a hung trainer does not defer uploads that take only seconds.
        min_reserve_seconds = 0.0 if attempt.may_plan_early else self.view.pacing.small_sum_seconds
        reserve_seconds = max(min_reserve_seconds, self._estimate_upload_seconds(report))
        return attempt.upload_deadline - reserve_seconds

    def predict_start_times(
        self, report_times: dict[int, float], awaited: Iterable[int]
    ) -> dict[int, float]:
        """Return the input of `is_early_plan_faster` that decides whether to plan now.

        The awaited sites are expected to train as long as the last round's longest trainer. Once
        they exceed that, the wait so far is compared with the cost of more bits instead.
        """
        if self._is_last_round_predictive:
            report_times = dict.fromkeys(report_times, self.now)
        return report_times | {
            item: max(self._get_download_end(item), self._expected_report_time) for item in awaited
        }

    def measure_report_seconds(self, report_times: dict[int, float]) -> float:
        """A slow link's report says more about its download than about its training."""
        times = (
            reported_at
            for position, reported_at in report_times.items()
            if not self.view.expected_pacing.is_slow_link(self._get_report(position))
        )
        return max(times, default=self.run.attempt.opened_at) - self.run.attempt.opened_at

    def _get_download_end(self, position: int) -> float:
        report = self._get_report(position)
        download_size = get_download_bytes_left(report, self.view.pacing.base_version)
        return self.now + get_transfer_seconds((download_size, report.download_rate))

    def is_early_plan_faster(self, report_times: dict[int, float]) -> bool:
        """Whether a plan before the first of these reports would end the uploads clearly sooner.

        The wait until now counts too, even if it was for a site that has never reported. An upload
        that would miss the deadline even if it started at its own report is late under both plans.
        """
        if not report_times:
            return False
        size_factor = self._early_size_factor
        uploads = [
            (reported_at, self._estimate_upload_seconds(self._get_report(position)))
            for position, reported_at in report_times.items()
        ]
        deadline = self.run.attempt.upload_deadline
        uploads = [(start, seconds) for start, seconds in uploads if start + seconds <= deadline]
        uploads.append((min(report_times.values()), self._queue_seconds))
        early_end = max(self.now, *(start + size_factor * seconds for start, seconds in uploads))
        measured_end = max(self.now, *report_times.values()) + max(
            seconds for _, seconds in uploads
        )
        # Any gain counts if the measured plan would need a second attempt.
        is_late = measured_end > deadline
        return measured_end - early_end > (0.0 if is_late else self.view.pacing.small_sum_seconds)

    def is_plan_overdue(self, reporters: Iterable[int], awaited: Iterable[int]) -> bool:
        """Whether a further wait would leave the reporters too little time under either plan."""
        attempt, pacing = self.run.attempt, self.view.expected_pacing
        # Before the report deadline, only a trainer that takes unusually long is a cause.
        if self.now < attempt.report_deadline and (
            self._is_last_round_predictive
            or all(pacing.is_slow_link(self._get_report(item)) for item in awaited)
        ):
            return False
        durations = (self._estimate_upload_seconds(self._get_report(item)) for item in reporters)
        upload_seconds = max(self._queue_seconds, *durations, 0.0)
        factor = max(_UPLOAD_RESERVE_FACTOR, _RATE_MARGIN * self._early_size_factor)
        return (
            self.now + pacing.small_sum_seconds + factor * upload_seconds >= attempt.upload_deadline
        )

    def list_timely_sites(self, report_times: dict[int, float]) -> list[int]:
        """Return the sites that had ample time for their uploads when they reported."""
        return [
            position
            for position, reported_at in report_times.items()
            if _UPLOAD_RESERVE_FACTOR * self._estimate_upload_seconds(self._get_report(position))
            < self.run.attempt.upload_deadline - reported_at
        ]

    def can_upload_early(self, positions: Iterable[int], upload_format: UploadFormat) -> bool:
        """Whether all these sites would meet the upload deadline if they started now."""
        uploads = (
            (upload_format.get_upload_size(item), self._get_report(item).upload_rate)
            for item in positions
        )
        seconds = max(map(get_transfer_seconds, uploads), default=0.0)
        return self._ends_in_time(seconds, self.run.attempt.upload_deadline)

    def needs_measured_plan(
        self, reporters: Iterable[int], awaited: Collection[int], upload_format: UploadFormat
    ) -> bool:
        """Whether the bits of an early plan would cost a site that a measured plan can count."""
        attempt, last_seconds = self.run.attempt, self.view.state.last_report_seconds
        download_ends = {position: self._get_download_end(position) for position in awaited}
        plan_at = max(self.now, self._expected_report_time, *download_ends.values())
        training_seconds = min(last_seconds, _TRAINING_FRACTION * self.view.pacing.window_seconds)
        starts = dict.fromkeys(reporters, self.now) | {
            position: end + training_seconds for position, end in download_ends.items()
        }

        def is_lost(position: int) -> bool:
            report = self._get_report(position)
            upload = (upload_format.get_upload_size(position), report.upload_rate)
            early_end = starts[position] + _RATE_MARGIN * get_transfer_seconds(upload)
            measured_end = plan_at + self._estimate_upload_seconds(report)
            is_slow = self.view.expected_pacing.is_slow_link(report)
            return is_slow and measured_end <= attempt.upload_deadline < early_end

        return any(map(is_lost, starts))

    def list_late_uploads(self, positions: Collection[int], deadline: float) -> list[int]:
        """Return the sites whose uploads would miss `deadline` if a plan were measured now."""
        # If the queue is that long, the nodes are too slow for any attempt.
        is_queue_bounded = self._queue_seconds < self.view.pacing.window_seconds / 2
        queue_seconds = self._queue_seconds if is_queue_bounded else 0.0

        def is_late(position: int) -> bool:
            seconds = self._estimate_upload_seconds(self._get_report(position))
            return not self._ends_in_time(max(seconds, queue_seconds), deadline)

        late_positions = list(filter(is_late, positions))
        if not late_positions or not self._ends_in_time(queue_seconds, deadline):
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
        for report in map(self._get_report, late_positions):
            min_size = pacing.narrow_upload_size - last_upload.omissible_byte_count
            min_seconds = get_transfer_seconds((min_size, report.upload_rate))
            if not pacing.is_slow_link(report) or not self._ends_in_time(min_seconds, deadline):
                return False
            sent_size = seconds_left * report.upload_rate / _SHARED_RATE_MARGIN
            missing_size = max(0.0, pacing.narrow_upload_size - sent_size)
            excess_share += 4 ** (missing_size / last_upload.plane_byte_count) - 1
        # Near the deadline, no site sends a slice beyond the plan.
        ample_seconds = (
            seconds_left - 2 * settings.liveness_timeout_seconds
        ) / _UPLOAD_RESERVE_FACTOR
        durations = [
            self._estimate_upload_seconds(report)
            for report in map(self._get_report, positions)
            if pacing.is_slow_link(report)
        ]
        # A much faster upload is not narrow, and so has no share.
        min_narrow_seconds = statistics.median_high(durations) / RATE_VARIATION
        ample_count = sum(min_narrow_seconds < item <= ample_seconds for item in durations)
        return excess_share < _RELEASED_SHARE * ample_count

    def _ends_in_time(self, upload_seconds: float, deadline: float) -> bool:
        start = self.now + self.run.attempt.settings.heartbeat_seconds
        return start + _RATE_MARGIN * upload_seconds <= deadline
