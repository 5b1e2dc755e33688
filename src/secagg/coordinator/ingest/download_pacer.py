"""Spreads a node's fast downloads over the time that the slowest link needs anyway.

An attempt waits for the report of a site that first downloads on a slow link, and then trains. A
faster site's download may wait as long as its own training still ends before that. Without a slow
download, nothing waits. No I/O; the caller passes the cluster time.

Sites state how long they last trained. One that has never trained may have no slack, so it has
fetched the previous version during the round before. Its delta waits only while the node is at its
peak rate, and about as long as whole models would queue for bandwidth. It starts even earlier if
the longest stated time requires that. journal/download-pacing.md has the alternatives.
"""

import math
from collections.abc import Hashable
from dataclasses import dataclass

from secagg.coordinator.ingest.messages import ModelDownload
from secagg.coordinator.ingest.rate_reservations import RateReservations
from secagg.protocol.rounds.pacing import (
    RATE_VARIATION,
    SLOW_FRACTION,
    get_transfer_seconds,
    is_slow,
)
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.view import StateView

_MIN_SLOW_FRACTION = SLOW_FRACTION / 3
"""Of the upload window. Only a download that takes this long lets others wait."""
_TRAINING_MARGIN = 1.25
"""Of a waiting site's stated training time."""
_SLACK_TIMEOUT_COUNT = 1.5
"""Of the liveness timeout: the lease of a site that vanishes silently, or one failover."""
_MIN_STATED_COUNT = 8
"""Fewer training times say too little about a site that states none."""
_MAX_STATED_COUNT = 1000
_MIN_RATE = 40e6
"""In bytes a second. A lower peak would relieve no node's link."""
_UNTRAINED_RATE = 82e6
"""The lowest rate while a site that has never trained waits. Three nodes then send 2 Gbps."""
_UNTRAINED_END_FRACTION = 0.08
"""Of `round_seconds`. Such a site's download ends this long after the opening, at the latest."""
_SOCKET_BUFFER_BYTES = 4 * 2**20
"""A worker counts bytes as sent while they are still in its socket."""


@dataclass(eq=False)
class _SlowDownload:
    request: ModelDownload
    rate: float
    started_at: float
    ends_at: float
    updated_at: float
    """The time of the last byte, or infinity once the blob is complete."""


@dataclass(frozen=True)
class _WaitingDownload:
    request: ModelDownload
    rate: int

    @property
    def duration_seconds(self) -> float:
        return get_transfer_seconds((self.request.bytes_left, self.rate))

    def get_latest_start(self, report_time: float, assumed_training_seconds: float) -> float:
        seconds = _TRAINING_MARGIN * self.request.training_seconds or assumed_training_seconds
        return report_time - seconds - RATE_VARIATION * self.duration_seconds


class DownloadPacer:
    """Delays the downloads of one job's fast sites, which lowers the node's peak traffic.

    The caller passes each request to `add_request`, and polls `select_downloads` for those that may
    start. A delay must not postpone the attempt's last report.
    """

    def __init__(self) -> None:
        self._training_seconds: dict[int, float] = {}
        """By roster index, as stated to this node in any attempt, the newest last."""
        self._reservations = RateReservations()
        self._waiting: dict[Hashable, _WaitingDownload] = {}
        self._slow_downloads: dict[Hashable, _SlowDownload] = {}
        """They include prefetches, because their sites may be sampled before they end."""

    def add_request(
        self,
        key: Hashable,
        request: ModelDownload,
        rate: int,
        view: StateView,
        now: float,
        state: ClusterState | None = None,
    ) -> bool:
        """Return whether the download must wait until `select_downloads` returns its key.

        `state` is the newest one. Sites ask while a core still loads the model for its `view`.
        """
        self._record_training_time(request)
        state = state or view.state
        attempt = state.attempt
        settings, download = state.current_settings, _WaitingDownload(request, rate)
        self._slow_downloads = {
            item_key: item
            for item_key, item in self._slow_downloads.items()
            if item.request.site_index != request.site_index
            and now < item.ends_at + settings.round_seconds
        }
        if download.duration_seconds >= _MIN_SLOW_FRACTION * settings.upload_window_seconds:
            ends_at = now + download.duration_seconds
            self._slow_downloads[key] = _SlowDownload(request, rate, now, ends_at, now)
            return False
        if attempt is None or not (request.is_sampled and rate) or request.is_resumed:
            return False
        # Under an early plan, a slow upload follows its own site's report.
        upload = (view.expected_pacing.upload_size, request.upload_rate)
        if is_slow(settings.upload_window_seconds, upload):
            return False
        if download.get_latest_start(attempt.report_deadline, 0.0) <= now:
            return False
        if not self._awaits_requests(state, now) and self._estimate_last_report(view, now) <= now:
            return False
        self._waiting[key] = download
        return True

    def _record_training_time(self, request: ModelDownload) -> None:
        if request.training_seconds:
            self._training_seconds.pop(request.site_index, None)
            self._training_seconds[request.site_index] = request.training_seconds
            if len(self._training_seconds) > _MAX_STATED_COUNT:
                del self._training_seconds[next(iter(self._training_seconds))]

    def remove_request(self, key: Hashable) -> None:
        self._waiting.pop(key, None)

    def record_progress(
        self, key: Hashable, sent_size: int, now: float, *, has_ended: bool
    ) -> None:
        """Call this when `sent_size` has grown. A download is never expected to end later."""
        if (download := self._slow_downloads.get(key)) is None:
            return
        request = download.request
        if has_ended and sent_size < request.size:
            del self._slow_downloads[key]
            return
        if now > download.started_at:  # A slow node may have lowered the stated rate.
            min_rate = (sent_size - _SOCKET_BUFFER_BYTES) / (now - download.started_at)
            download.rate = max(download.rate, min_rate)
        missing_size = request.bytes_left - sent_size + _SOCKET_BUFFER_BYTES
        download.ends_at = min(download.ends_at, now + missing_size / download.rate)
        download.updated_at = math.inf if has_ended else now

    def _awaits_requests(self, state: ClusterState, now: float) -> bool:
        """Slow links ask last. They are expected only if one has downloaded recently."""
        if (attempt := state.attempt) is None or not self._slow_downloads:
            return False
        return now < attempt.opened_at + attempt.settings.liveness_timeout_seconds / 3

    def _estimate_last_report(self, view: StateView, now: float) -> float:
        """Return by when the waiting sites should report: a lease before the slow ones do.

        The last of the slow sites that the attempt can count may vanish, so the second last counts.
        Of `count` sites without a training time, the longest is expected at the quantile
        `count / (count + 1)` of the stated times.
        """
        if view.run is None:
            return now
        attempt, positions = view.run.attempt, view.run.context.position_by_index
        stated_seconds = sorted(self._training_seconds.values()) or [0.0]
        stall_seconds = 2 * attempt.settings.liveness_timeout_seconds
        durations, unstated_count = [0.0], 0
        for download in sorted(self._slow_downloads.values(), key=lambda item: -item.ends_at):
            request = download.request
            if (
                request.site_index not in positions
                or download.ends_at < attempt.opened_at
                or download.updated_at < now - stall_seconds
            ):
                continue
            count = 1 + unstated_count
            report_time = download.ends_at + (
                request.training_seconds
                or stated_seconds[(len(stated_seconds) - 1) * count // (count + 1)]
            )
            upload = (view.expected_pacing.narrow_upload_size, request.upload_rate)
            deadline = attempt.upload_deadline - get_transfer_seconds(upload)
            if report_time <= min(attempt.report_deadline, deadline):
                durations.append(report_time - attempt.opened_at)
                unstated_count += not request.training_seconds
        seconds = max(sorted(durations)[-2:][0], max(durations) / RATE_VARIATION)
        slack_seconds = _SLACK_TIMEOUT_COUNT * attempt.settings.liveness_timeout_seconds
        return attempt.opened_at + seconds - slack_seconds

    def select_downloads(
        self, view: StateView, now: float, state: ClusterState | None = None
    ) -> list[Hashable]:
        """Return the keys of the waiting downloads that start now. See `add_request`."""
        state = state or view.state
        last_report_time = self._estimate_last_report(view, now)
        stated_seconds = self._training_seconds.values()
        assumed_seconds = (
            max(stated_seconds) if len(stated_seconds) >= _MIN_STATED_COUNT else math.inf
        )

        def get_latest_start(download: _WaitingDownload) -> float:
            start = download.get_latest_start(last_report_time, assumed_seconds)
            if download.request.training_seconds or (attempt := state.attempt) is None:
                return start
            end_time = attempt.opened_at + _UNTRAINED_END_FRACTION * attempt.settings.round_seconds
            return min(start, download.get_latest_start(end_time, 0.0))

        waiting = sorted(self._waiting.items(), key=lambda item: get_latest_start(item[1]))
        reservations, node_rate, due_count = self._reservations, _MIN_RATE, 0
        if not all(download.request.training_seconds for _, download in waiting):
            node_rate = _UNTRAINED_RATE
        if not self._awaits_requests(state, now):
            # The lowest constant rate at which each download starts by its latest start.
            due_count = sum(get_latest_start(download) <= now for _, download in waiting)
            size = reservations.get_size(now, math.inf)
            for index, (_, download) in enumerate(waiting):
                size += download.request.size
                if index >= due_count:
                    end_time = get_latest_start(download) + download.duration_seconds
                    node_rate = max(node_rate, size / (end_time - now))
        keys: list[Hashable] = []
        for key, download in waiting:
            if len(keys) >= due_count and reservations.get_rate(now) >= node_rate:
                break
            reservations.add_transfer(download.request.size, download.rate, node_rate, now)
            del self._waiting[key]
            keys.append(key)
        return keys
