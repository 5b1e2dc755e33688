"""Whether and when an early plan is necessary, and how wide its uploads may be.

An early plan is a prediction, and a wrong one costs the attempt and the uploads of the sites that
have left. So it is committed only if an awaited site may report too late for a measured plan, and
as late as the other uploads permit. The time that then remains is spent on wider margins.
"""

import dataclasses
from collections.abc import Collection, Iterable, Mapping
from functools import cached_property

from secagg.protocol.rounds.pacing import get_transfer_seconds
from secagg.protocol.rounds.publication_reserve import get_planned_upload_deadline
from secagg.protocol.rounds.report_timing import RATE_MARGIN, ReportTiming
from secagg.protocol.vector.encoding import UploadFormat

_MEASURED_PLAN_BITS = 21
"""A typical width, which converts the headroom of an early plan to a factor of the size."""
_WIDEST_SIZE_FACTOR = 2.0
"""Of a full-width upload of all tensors: the size under the widest margins."""
_MIN_WAIT_FRACTION = 3 / 4
"""Of the time that a measured plan can wait. Only the rest may be given up for wider margins."""
_EVIDENCE_FRACTION = 1 / 3
"""Of the last round's longest training: after this long, a trainer is expected to repeat it."""
_TRAINING_VARIATION = 1.25
_SLOW_LINK_TRAINING_FRACTION = 1 / 10
"""Of the upload window: the training time that is assumed for a site on a slow link."""


@dataclasses.dataclass(frozen=True)
class EarlyPlanTiming:
    """The estimates of one moment in the report phase. Sites are identified by position."""

    timing: ReportTiming
    headroom_bits: float
    """Of an early plan with the default margins."""
    reporters: Collection[int]
    """The live sites that have reported."""
    training_start_times: Mapping[int, float]
    """For each awaited site: when its download ended, or is expected to end."""

    @property
    def _training_seconds(self) -> float:
        return self.timing.view.state.last_training_seconds

    def _estimate_early_seconds(self, measured_seconds: float) -> float:
        return (1 + self.headroom_bits / _MEASURED_PLAN_BITS) * measured_seconds

    def _can_end_early(self, measured_seconds: float) -> bool:
        deadline = self.timing.run.attempt.extended_upload_deadline
        return self.timing.ends_in_time(self._estimate_early_seconds(measured_seconds), deadline)

    @cached_property
    def _viable_reporters(self) -> list[int]:
        """The reporters that an early plan could still count."""
        estimate_seconds = self.timing.estimate_upload_seconds
        return [item for item in self.reporters if self._can_end_early(estimate_seconds(item))]

    def _is_too_late(self, report_times: Iterable[tuple[int, float]]) -> bool:
        """Whether a measured plan after these reports would leave no time for a failover."""
        timing = self.timing
        times = [min(time, timing.get_site_deadline(position)) for position, time in report_times]
        if not times:
            return False
        later = dataclasses.replace(timing, now=max(timing.now, *times))
        attempt = timing.run.attempt
        deadline = get_planned_upload_deadline(attempt)
        if timing.now >= attempt.upload_deadline - timing.view.pacing.small_sum_seconds / 2:
            deadline = attempt.extended_upload_deadline  # An early plan no longer gains that time.
        return bool(later.list_late_uploads(self._viable_reporters, deadline))

    def _predict_report_time(self, position: int, factor: float = 1.0) -> float:
        """Nothing predicts a trainer that has exceeded the last round's longest one."""
        timing, started_at = self.timing, self.training_start_times[position]
        if timing.now > started_at + self._training_seconds + timing.view.pacing.small_sum_seconds:
            return timing.get_site_deadline(position)
        return started_at + factor * self._training_seconds

    @cached_property
    def _has_recurring_long_trainer(self) -> bool:
        """Whether a trainer that was too long for a measured plan seems to be so again."""
        latest_start = self.timing.now - _EVIDENCE_FRACTION * self._training_seconds
        report_time = self.timing.run.attempt.opened_at + self._training_seconds
        starts = self.training_start_times.items()
        return self._is_too_late(
            (item, report_time) for item, start in starts if start <= latest_start
        )

    def is_plan_due(self) -> bool:
        timing, attempt = self.timing, self.timing.run.attempt
        if self._has_recurring_long_trainer:
            return True
        if not self._viable_reporters:
            return False
        pacing, deadline = timing.view.pacing, attempt.extended_upload_deadline
        seconds = max(map(timing.estimate_upload_seconds, self._viable_reporters))
        if self._can_end_early(timing.queue_seconds):
            seconds = max(seconds, timing.queue_seconds)
        early_seconds = RATE_MARGIN * self._estimate_early_seconds(seconds)
        is_last_chance = timing.now + pacing.small_sum_seconds + early_seconds >= deadline
        if not is_last_chance:
            max_wait_seconds = deadline - RATE_MARGIN * seconds - attempt.opened_at
            size_ratio = pacing.upload_size / max(timing.view.expected_pacing.upload_size, 1)
            widest_seconds = RATE_MARGIN * _WIDEST_SIZE_FACTOR * size_ratio * seconds
            if timing.now < max(
                attempt.opened_at + _MIN_WAIT_FRACTION * max_wait_seconds,
                attempt.upload_deadline - pacing.small_sum_seconds - widest_seconds,
            ):
                return False
        factor = _TRAINING_VARIATION if is_last_chance else 1.0
        return self._is_too_late(
            (item, self._predict_report_time(item, factor)) for item in self.training_start_times
        )

    def _get_upload_seconds(self, position: int, upload_format: UploadFormat) -> float:
        rate = self.timing.get_report(position).upload_rate
        return get_transfer_seconds((upload_format.get_upload_size(position), rate))

    def can_upload_early(self, positions: Iterable[int], upload_format: UploadFormat) -> bool:
        """Whether all these sites would meet the extended deadline if they started now."""
        deadline = self.timing.run.attempt.extended_upload_deadline
        durations = (self._get_upload_seconds(item, upload_format) for item in positions)
        return self.timing.ends_in_time(max(durations, default=0.0), deadline)

    @cached_property
    def _upload_start_times(self) -> dict[int, float]:
        """For the reporters, and for the awaited sites if they train no longer than a slow one."""
        timing = self.timing
        max_seconds = _SLOW_LINK_TRAINING_FRACTION * timing.view.pacing.window_seconds
        seconds = min(self._training_seconds, max_seconds)
        starts = self.training_start_times.items()
        return dict.fromkeys(self.reporters, timing.now) | {
            position: max(timing.now, start + seconds) for position, start in starts
        }

    def _get_upload_end(self, position: int, upload_format: UploadFormat) -> float:
        seconds = self._get_upload_seconds(position, upload_format)
        return self._upload_start_times[position] + RATE_MARGIN * seconds

    def needs_extension(self, upload_format: UploadFormat) -> bool:
        attempt = self.timing.run.attempt
        min_end = attempt.upload_deadline - attempt.settings.heartbeat_seconds
        ends = (self._get_upload_end(item, upload_format) for item in self._upload_start_times)
        return any(min_end < end <= attempt.extended_upload_deadline for end in ends)

    def needs_measured_plan(self, upload_format: UploadFormat) -> bool:
        """Whether the bits of an early plan would cost a site that a measured plan can count."""
        timing, attempt = self.timing, self.timing.run.attempt
        plan_at = max(
            timing.now,
            attempt.opened_at + self._training_seconds,
            *self.training_start_times.values(),
        )
        return any(
            timing.view.expected_pacing.is_slow_link(timing.get_report(position))
            and plan_at + timing.estimate_upload_seconds(position) <= attempt.upload_deadline
            and self._get_upload_end(position, upload_format) > attempt.extended_upload_deadline
            for position in self._upload_start_times
        )

    def can_widen(self, default_format: UploadFormat, wider_format: UploadFormat) -> bool:
        """Whether `wider_format` neither makes an upload late nor lengthens the round."""
        timing, attempt = self.timing, self.timing.run.attempt
        tolerance_seconds, target = attempt.settings.heartbeat_seconds, attempt.upload_deadline
        if self._has_recurring_long_trainer:
            target = min(target, attempt.opened_at + self._training_seconds)

        def is_timely(start: float, default_seconds: float, wider_seconds: float) -> bool:
            return (
                wider_seconds <= default_seconds + tolerance_seconds
                or start + tolerance_seconds + RATE_MARGIN * wider_seconds <= target
            )

        formats = (default_format, wider_format)
        starts = {
            item: timing.now
            for item in self.reporters
            if self._get_upload_end(item, default_format) <= attempt.extended_upload_deadline
        } | {item: self._predict_report_time(item) for item in self.training_start_times}
        seconds_per_byte = timing.queue_seconds / max(timing.view.expected_pacing.upload_size, 1)
        queue_durations = (seconds_per_byte * item.sum_size for item in formats)
        return is_timely(timing.now, *queue_durations) and all(
            is_timely(start, *(self._get_upload_seconds(position, item) for item in formats))
            for position, start in starts.items()
        )
