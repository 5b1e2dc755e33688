"""The two phases that choose the sets of the small sums: the reports, and the limits."""

import functools
import math
import random
from collections.abc import Collection

from msgspec.structs import replace

from secagg.protocol.messages import ReportAnswer
from secagg.protocol.operations import Exclusion
from secagg.protocol.rounds import abort_messages, transitions
from secagg.protocol.rounds.early_plan_timing import EarlyPlanTiming
from secagg.protocol.rounds.phases.planner import PhasePlanner
from secagg.protocol.rounds.plans import (
    awaits_rates,
    get_forecast,
    plan_early_uploads,
    widen_early_plan,
)
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.publication_reserve import get_latest_report_time
from secagg.protocol.rounds.report_timing import ReportTiming
from secagg.protocol.rounds.reporter_selection import ReporterSelection
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.wire import list_positions, unpack_indexes

_BATCH_INTERVAL_FRACTION = 1 / 24
"""Of the time until the upload deadline: how long a report may wait for its commit."""
_MIN_BATCH_INTERVAL_FRACTION = 1 / 1000
_SLOW_BATCH_INTERVAL_FRACTION = 1 / 100
"""Both are of the upload window. The second applies while the report of a narrow upload waits,
because the round may end with that upload. Together, the three limit a run to 180 report tables."""
_LATE_START_FRACTION = 1 / 4
"""Of the time until the attempt's deadline. The later phases get the rest."""


class ReportPlanner(PhasePlanner):
    """Waits for each live trainer while its own link leaves it time to upload.

    If that wait may make other uploads late, it commits an early plan, and from then on commits the
    reports in batches, whose sites upload at once. Without an early plan, late uploads get the
    extended deadline. If even that is too near, it defers them to a new attempt of the same sample.
    """

    def __init__(
        self, run: RunView, presence: Presence, generator: random.Random, now: float
    ) -> None:
        super().__init__(run, presence, now)
        self._generator = generator
        self._sufficient_since: float | None = None
        """When the reporters became enough for a version."""
        self._latest_report_time: float | None = None
        self._refused_inputs: object = None
        """Those of the last selection that found no set, which every step would repeat."""
        self._report_times: dict[int, float] = {}
        """By position: when this leader first held the site's report."""
        self._download_times: dict[int, float] = {}
        """By position: when this leader last saw the site download its base."""
        self._has_seen_all_reports = (
            now < run.state.phase_started_at + run.attempt.settings.heartbeat_seconds
        )
        """False after a failover, when `_report_times` may be those of repeated reports."""
        self._estimated_at = self._batch_proposed_at = -math.inf
        awaited_sites = run.attempt.awaited_sites
        self._awaited_sites = frozenset(unpack_indexes(awaited_sites)) if awaited_sites else None

    def plan_step(self, view: StateView, now: float) -> Proposal | None:
        collection = self.collection
        timing = ReportTiming(view, collection.view, self._presence, now)
        self._report_times.update(
            dict.fromkeys(collection.answers - self._report_times.keys(), now)
        )
        self._update_sufficiency(view, now)
        # The upload's size is a guess before the plan, so it must not cause an abort.
        if self._sufficient_since is not None:
            collection.update_report_estimates(view, now)
        if any(self._is_due(position, timing) for position in collection.iterate_awaited(now)):
            self._reset_stall()
        elif proposal := self._close_reports(timing):
            return proposal
        elif self._should_abort(now):
            return self._abort_without_survivors(view.state, self._list_reporters(), now)
        if now >= self._estimated_at + collection.view.attempt.settings.heartbeat_seconds:
            self._estimated_at = now
            training_start_times = self._update_training_start_times(timing)
            if not collection.view.is_early:
                return self._plan_early(timing, training_start_times)
        return self._commit_batch(timing) if collection.view.is_early else None

    def _update_training_start_times(self, timing: ReportTiming) -> dict[int, float]:
        """Return when the download of each awaited site has ended, or is expected to end."""
        start_times = {}
        for position in self.collection.iterate_awaited(timing.now):
            if (seconds := timing.get_download_seconds(position)) is not None:
                self._download_times[position] = timing.now
            start_times[position] = self._get_download_end(timing, position) + (seconds or 0.0)
        return start_times

    def _get_download_end(self, timing: ReportTiming, position: int) -> float:
        """A new leader has not seen the end of a slow link's download."""
        is_slow = timing.view.expected_pacing.is_slow_link(timing.get_report(position))
        default = self.collection.started_at if is_slow else timing.run.attempt.opened_at
        return self._download_times.get(position, default)

    def _list_reporters(self) -> set[int]:
        return {*self.collection.answers, *list_positions(self.collection.view.reporters)}

    def _update_sufficiency(self, view: StateView, now: float) -> None:
        """After the report deadline, a reporter counts only if its upload can still arrive."""
        collection, run = self.collection, self.collection.view
        is_overdue = now >= run.attempt.report_deadline and not run.is_early
        if self._sufficient_since is not None and not is_overdue:
            return
        reporters: Collection[int] = (
            collection.list_timely_reporters(view, now) if is_overdue else self._list_reporters()
        )
        if run.context.find_set_error(reporters):
            self._sufficient_since = None
        elif self._sufficient_since is None:
            self._sufficient_since = now

    def _is_due(self, position: int, timing: ReportTiming) -> bool:
        run, now = self.collection.view, timing.now
        attempt, index = run.attempt, run.context.sample[position]
        if self._is_collecting_again(now) and self._presence.was_failing_over(index, now):
            return True
        if now < self._get_late_start_deadline():
            return True
        if self._sufficient_since is None:
            return now < attempt.upload_deadline
        # Trainers that all overrun finish at about the same time, so the last get a grace.
        grace_end = self._sufficient_since + attempt.settings.heartbeat_seconds
        if now < min(grace_end, attempt.upload_deadline):
            return True
        if self._awaited_sites is not None:
            return index in self._awaited_sites and now < attempt.report_deadline
        if now >= self._get_latest_report_time(timing):
            return False
        deadline = attempt.report_deadline
        if index not in unpack_indexes(timing.view.state.retry.timed_out_sites):
            site_deadline = timing.get_site_deadline(position)
            if run.is_early:  # No upload waits for this report, so a failover extends it as well.
                site_deadline += (
                    self.collection.get_upload_deadline(position) - attempt.upload_deadline
                )
            else:
                site_deadline = timing.limit_site_deadline(site_deadline, self.collection.answers)
            deadline = max(deadline, site_deadline)
        # A failover loses the reports that were collected, so their sites may repeat them late.
        return now < deadline or (
            now < (deadline + attempt.upload_deadline) / 2
            and self._presence.was_failing_over(index, now)
        )

    def _get_late_start_deadline(self) -> float:
        """Return until when all sites are awaited if a failover has delayed the phase's start."""
        run = self.collection.view
        attempt, started_at = run.attempt, run.state.phase_started_at
        if started_at < attempt.report_deadline:
            return -math.inf
        max_seconds = _LATE_START_FRACTION * (attempt.deadline - started_at)
        return started_at + min(attempt.settings.liveness_timeout_seconds, max_seconds)

    def _is_collecting_again(self, now: float) -> bool:
        """Whether sites may still be repeating the reports that a lost leader held."""
        collection, run = self.collection, self.collection.view
        end = collection.started_at + run.attempt.settings.liveness_timeout_seconds
        is_takeover = not self._has_seen_all_reports and not run.is_early
        return is_takeover and now < min(end, collection.extended_deadline)

    def _get_latest_report_time(self, timing: ReportTiming) -> float:
        if self._latest_report_time is None:
            state, run = timing.view.state, timing.run
            self._latest_report_time = get_latest_report_time(state, run.attempt, run.context.size)
        return self._latest_report_time

    def _plan_early(
        self, timing: ReportTiming, training_start_times: dict[int, float]
    ) -> Proposal | None:
        """Propose an early plan if it is necessary, and costs no reporter its upload."""
        view, run, now = timing.view, timing.run, timing.now
        settings, forecast = run.attempt.settings, get_forecast(view, run)
        # The retry rule chooses among the reporters, so no upload may precede that choice.
        if not run.attempt.may_plan_early or forecast is None or view.state.revealed_sets:
            return None
        # A retry's sites may have their results already, and report them within this time.
        if now < run.state.phase_started_at + settings.liveness_timeout_seconds:
            return None
        if awaits_rates(view, run, self._presence, list_positions(run.participants), now):
            return None
        reporters = self.collection.answers.keys() - self.collection.list_departures(now).keys()
        early = EarlyPlanTiming(timing, forecast.headroom_bits, reporters, training_start_times)
        if not training_start_times or not early.is_plan_due():
            return None
        plan = plan_early_uploads(view, run, self._presence, forecast)
        upload_format = UploadFormat(run.context, plan, run.base_model)
        if not early.can_upload_early(self._list_timely_sites(timing), upload_format):
            return None
        if early.needs_measured_plan(upload_format):
            return None
        can_widen = functools.partial(early.can_widen, upload_format)
        return transitions.commit_early_plan(
            view.state,
            run,
            widen_early_plan(view, run, self._presence, forecast, plan, can_widen),
            forecast.sizes.limits,
            is_extended=early.needs_extension(upload_format),
        )

    def _list_timely_sites(self, timing: ReportTiming) -> list[int]:
        """Return the live reporters whose uploads only the wait for other sites can make late."""
        collection, started_at = self.collection, timing.run.state.phase_started_at
        positions = collection.answers.keys() - collection.list_departures(timing.now).keys()
        return timing.list_timely_sites(
            {
                position: self._report_times[position] if self._has_seen_all_reports else started_at
                for position in positions
            }
        )

    def _commit_batch(self, timing: ReportTiming) -> Proposal | None:
        """A site may vanish after its upload, so its report must be durable before that starts."""
        run, state, now = timing.run, timing.view.state, timing.now
        window_seconds = run.attempt.settings.upload_window_seconds
        interval_seconds = max(
            _BATCH_INTERVAL_FRACTION * (run.attempt.upload_deadline - now),
            _MIN_BATCH_INTERVAL_FRACTION * window_seconds,
        )
        if any(map(run.upload_format.is_narrow, self.collection.answers)):
            interval_seconds = min(interval_seconds, _SLOW_BATCH_INTERVAL_FRACTION * window_seconds)
        if now < self._batch_proposed_at + interval_seconds:
            return None
        bundles = {
            position: answer.bundle
            for position, answer in self._select_answers(ReportAnswer).items()
            if run.context.sample[position] not in state.retry.omitted_sites
        }
        if not bundles:
            return None
        self._batch_proposed_at = now
        return transitions.commit_reports(state, run, bundles)

    def _close_reports(self, timing: ReportTiming) -> Proposal | None:
        collection, view, run, now = self.collection, timing.view, timing.run, timing.now
        # A site that has left since its report would only widen the plan, unless it is needed.
        departures = collection.list_departures(now)
        for absent in (departures, {}) if departures else ({},):
            left_out = self._select_exclusions(view, self._list_reporters() - absent.keys())
            if left_out is None:
                continue
            state = self._record_timing(timing)
            exclusions = collection.list_exclusions(now) | absent
            deadline = run.attempt.get_extended_deadline(now)
            timely_sites = [] if run.is_early else self._list_timely_sites(timing)
            timely_sites = [item for item in timely_sites if item not in left_out]
            late_positions = timing.list_late_uploads(timely_sites, deadline)
            if late_positions and self._awaited_sites is None:
                message = abort_messages.describe_deferral(run.context, late_positions)
                reporters = collection.answers.keys() - absent.keys()
                return transitions.defer_uploads(state, run, reporters, exclusions, message, now)
            exclusions |= left_out
            answers = self._select_answers(ReportAnswer).items()
            bundles = {key: item.bundle for key, item in answers if key not in exclusions}
            is_extended = bool(timely_sites) and timing.needs_extension(timely_sites)
            return transitions.close_reports(
                state,
                run,
                bundles,
                exclusions,
                collection.outlier_sizes,
                now,
                is_extended=is_extended,
            )
        return None

    def _record_timing(self, timing: ReportTiming) -> ClusterState:
        """A retry says nothing about training times, because its sites may reuse their results."""
        state = timing.view.state
        if state.abort_count or not self._has_seen_all_reports:
            return state
        # A trainer that has hung may do so again, and then delays the last report likewise.
        timed_out = dict.fromkeys(self.collection.iterate_awaited(timing.now), timing.now)
        durations = (
            reported_at - self._get_download_end(timing, position)
            for position, reported_at in (self._report_times | timed_out).items()
        )
        return replace(state, last_training_seconds=max(durations, default=0.0))

    def _select_exclusions(
        self, view: StateView, positions: set[int]
    ) -> dict[int, Exclusion] | None:
        context = self.collection.view.context
        if (inputs := (view.state.revealed_sets, positions)) == self._refused_inputs:
            return None
        selection = ReporterSelection(context, view.state, self._generator)
        exclusions = selection.select_exclusions({context.sample[item] for item in positions})
        if exclusions is None:
            self._refused_inputs = inputs
            return None
        return {context.position_by_index[index]: reason for index, reason in exclusions.items()}


class LimitsPlanner(PhasePlanner):
    """Only a site that accepts the limits enters the bound sum. A silent one may be an outlier."""

    def plan_step(self, view: StateView, now: float) -> Proposal | None:
        collection, run = self.collection, self.collection.view
        if run.is_early:
            collection.accept_uploading_sites()
        if self._has_awaited_site(now):
            self._reset_stall()
            timeout_seconds = run.attempt.settings.liveness_timeout_seconds / 2
            if not self._has_timed_out(timeout_seconds, 0.0, now):
                return None
        positions = set(list_positions(run.reporters)) - collection.pending
        if self._can_publish(view.state, positions):
            return transitions.close_limits(
                view.state, run, collection.list_exclusions(now), collection.outlier_sizes, now
            )
        if self._should_abort(now):
            return self._abort_without_survivors(view.state, positions, now)
        return None
