"""The two phases that choose the sets of the small sums: the report barrier, and the limits."""

import random

from secagg.protocol.messages import ReportAnswer
from secagg.protocol.operations import Exclusion
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.phases.planner import PhasePlanner
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.reporter_selection import ReporterSelection
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView, StateView


class ReportPlanner(PhasePlanner):
    """Waits for every live trainer until the report deadline, and longer only for too few."""

    def __init__(
        self, run: RunView, presence: Presence, generator: random.Random, now: float
    ) -> None:
        super().__init__(run, presence, now)
        self._generator = generator
        self._sufficient_since: float | None = None
        """When the reporters became enough for a version."""
        self._refused_inputs: object = None
        """Those of the last selection that found no set, which every step would repeat."""

    def plan_step(self, view: StateView, now: float) -> Proposal | None:
        collection, run = self.collection, self.collection.view
        self._update_sufficiency(view, now)
        # The upload's size is a guess before the plan, so it must not cause an abort.
        if self._sufficient_since is not None:
            collection.update_report_estimates(view, self._get_deadline(), now)
        if any(self._is_due(position, now) for position in collection.iterate_awaited(now)):
            self._reset_stall()
            return None
        # A site that has left since its report would only widen the plan, unless it is needed.
        departures = collection.list_departures(now)
        for absent in (departures, {}) if departures else ({},):
            left_out = self._select_exclusions(view, set(collection.answers) - absent.keys())
            if left_out is not None:
                exclusions = collection.list_exclusions(now) | absent | left_out
                answers = self._select_answers(ReportAnswer).items()
                bundles = {key: item.bundle for key, item in answers if key not in exclusions}
                return transitions.close_reports(
                    view.state, run, bundles, exclusions, collection.outlier_sizes, now
                )
        if self._should_abort(now):
            return self._abort_without_survivors(view.state, collection.answers, now)
        return None

    def _update_sufficiency(self, view: StateView, now: float) -> None:
        """After the report deadline, a reporter counts only if its upload can still arrive."""
        collection, run = self.collection, self.collection.view
        is_overdue = now >= run.attempt.report_deadline
        if self._sufficient_since is not None and not is_overdue:
            return
        reporters = (
            collection.list_timely_reporters(view, now) if is_overdue else collection.answers
        )
        if run.context.find_set_error(reporters):
            self._sufficient_since = None
        elif self._sufficient_since is None:
            self._sufficient_since = now

    def _get_deadline(self) -> float:
        """Trainers that all overrun finish at about the same time, so the last get a grace."""
        attempt = self.collection.view.attempt
        if self._sufficient_since is None:
            return attempt.upload_deadline
        grace_end = self._sufficient_since + attempt.settings.heartbeat_seconds
        return min(max(attempt.report_deadline, grace_end), attempt.upload_deadline)

    def _is_due(self, position: int, now: float) -> bool:
        """A failover loses the reports that were collected, so their sites may repeat them late."""
        run = self.collection.view
        attempt = run.attempt
        return now < self._get_deadline() or (
            now < (attempt.report_deadline + attempt.upload_deadline) / 2
            and self._presence.was_failing_over(run.context.sample[position], now)
        )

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
        if self._has_awaited_site(now):
            self._reset_stall()
            timeout_seconds = run.attempt.settings.liveness_timeout_seconds / 2
            if not self._has_timed_out(timeout_seconds, run.attempt.upload_deadline, now):
                return None
        if self._can_publish(view.state, collection.answers):
            return transitions.close_limits(
                view.state, run, collection.list_exclusions(now), collection.outlier_sizes, now
            )
        if self._should_abort(now):
            return self._abort_without_survivors(view.state, collection.answers, now)
        return None
