"""How long each site's own download, training and upload took in an attempt.

Waits for the leader do not count, so they excuse nothing. An unfinished transfer is projected
from its last measurement, at the rate of the site's link.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from secagg.protocol.operations import AttemptRecord
from secagg.simulation.records import history as events
from secagg.simulation.records.history import History

Interval = tuple[float, float]
_MAX_SLOWDOWN = 2.0
"""Resets, rate changes and load explain a transfer up to this multiple of its link's time."""


@dataclass(frozen=True)
class SiteDurations:
    profile: events.SiteProfile
    preparation_seconds: float
    """The part of the download that followed the opening, and the training."""
    upload_seconds: float

    @property
    def total_seconds(self) -> float:
        return self.preparation_seconds + self.upload_seconds


def _compute_transfer_seconds(
    measurements: Sequence[events.TransferMeasured], rate: float | None, fault_time: float
) -> float:
    """Progress after `fault_time` is ignored, because a replica's fault may have delayed it."""
    if not measurements or rate is None:
        return 0.0
    first = measurements[0]
    last = next((item for item in reversed(measurements) if item.time < fault_time), first)
    measured_seconds = last.time - first.time + last.bytes_left / rate
    return min(measured_seconds, _MAX_SLOWDOWN * first.bytes_left / rate)


class DurationIndex:
    """In `fault_intervals`, at least one replica was faulty."""

    def __init__(self, history: History, fault_intervals: Sequence[Interval]) -> None:
        self._fault_intervals = fault_intervals
        self._transfers: dict[tuple[int, int, str], list[events.TransferMeasured]]
        self._transfers = defaultdict(list)
        for item in history.list_events(events.TransferMeasured):
            self._transfers[item.attempt, item.site, item.direction].append(item)
        self._training_starts = {
            (item.attempt, item.site): item.time
            for item in history.list_events(events.StepStarted)
            if item.step == "training"
        }
        self._step_ends = {
            (item.attempt, item.site, item.step): item.time
            for item in history.list_events(events.StepFinished)
            if item.step in ("training", "report")
        }

    def list_durations(
        self, plan: events.AttemptPlanned, record: AttemptRecord
    ) -> list[SiteDurations]:
        fault_time = min(
            (start for start, stop in self._fault_intervals if stop > record.opened_at),
            default=math.inf,
        )
        upload_size = record.narrow_upload_bytes or plan.typical_narrow_upload_bytes
        durations = []
        for profile in plan.profiles:
            downloads, uploads = (
                [
                    item
                    for item in self._transfers[record.attempt, profile.site, direction]
                    if item.time <= record.ended_at
                ]
                for direction in ("download", "upload")
            )
            download_seconds = _compute_transfer_seconds(downloads, profile.down_rate, fault_time)
            upload_seconds = max(
                _compute_transfer_seconds(uploads, profile.up_rate, fault_time),
                upload_size / (profile.up_rate or math.inf),
            )
            training_seconds = self._get_training_seconds(record.attempt, profile)
            durations.append(
                SiteDurations(profile, download_seconds + training_seconds, upload_seconds)
            )
        return durations

    def _get_training_seconds(self, attempt: int, profile: events.SiteProfile) -> float:
        started_at = self._training_starts.get((attempt, profile.site))
        finished_at = self._step_ends.get((attempt, profile.site, "training"))
        if started_at is not None and finished_at is not None:
            return finished_at - started_at
        has_reused_result = (attempt, profile.site, "report") in self._step_ends
        return 0.0 if has_reused_result else profile.train_seconds
