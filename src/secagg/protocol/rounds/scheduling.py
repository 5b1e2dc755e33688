"""When the next attempt opens, and with which sample.

A sample is announced during the round before, so that its slow links can prefetch the head version.
If none was, as for version 1 or after a restore, the leader first announces one and waits for the
sites' rates, unless the model is too small to measure a link. An attempt then waits for prefetches,
but at most `round_seconds` from the announcement, so a cadence is never delayed.
"""

import math
import random
from collections import Counter
from collections.abc import Collection, Iterable

from secagg.protocol.jobs import format_job_option
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.incarnations import advance_attempt_count, has_incarnation
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import StateView
from secagg.protocol.settings import Settings
from secagg.protocol.wire import unpack_indexes

_MIN_PREFETCH_FRACTION = 1 / 6
"""Of the upload window. In a shorter delay, the downloads would exceed their paced peak."""
_PREFETCH_FRACTION = 0.9
"""Of the delay. The last download should end before the attempt opens."""
_MIN_ARRIVAL_GRACE_SECONDS = 5.0
_MAX_ARRIVAL_GRACE_COUNT = 8
_FIRST_RETRY_SECONDS = 0.25
_MAX_EARLY_SAMPLE_SIZE = 2**14
"""Each batch of reports adds a bitmap of the sample to the state record, whose size is limited."""


def draw_sample(
    view: StateView, generator: random.Random, connected: Collection[int], kept: Iterable[int] = ()
) -> list[int] | None:
    """Take `kept`, then connected sites, then the others, each uniformly, under the cap.

    One connected site of each of `min_organizations` organizations precedes them all.
    Returns None if the roster cannot fill a sample.
    """
    sites, policy = view.roster.sites, view.policy
    candidates: list[int] = []
    for group in (kept, connected, range(len(sites))):
        indexes = sorted(filter(view.roster.is_enrolled, group))
        generator.shuffle(indexes)
        candidates += indexes
    first_by_organization: dict[str, int] = {}
    for index in candidates:
        if index in connected and len(first_by_organization) < policy.min_organizations:
            first_by_organization.setdefault(sites[index].organization, index)
    sample: list[int] = []
    counts: Counter[str] = Counter()
    for index in dict.fromkeys([*first_by_organization.values(), *candidates]):
        if counts[sites[index].organization] < policy.max_sites_per_organization:
            counts[sites[index].organization] += 1
            sample.append(index)
            if len(sample) == policy.sample_size:
                return sorted(sample)
    return None


def get_opening_time(state: ClusterState) -> float:
    if state.last_attempt is None or state.slot_at is None:
        return 0.0
    if state.abort_count:
        backoff_seconds = _FIRST_RETRY_SECONDS * 2.0 ** min(state.abort_count - 1, 20)
        return state.last_attempt.ended_at + min(backoff_seconds, state.settings.round_seconds)
    return 0.0 if state.settings.back_to_back else state.slot_at + state.settings.round_seconds


def get_idle_seconds(state: ClusterState, now: float) -> float:
    """Return the time until the next attempt is due; infinite if only an operator can start it."""
    return math.inf if _find_stop_reason(state) else get_opening_time(state) - now


def _find_stop_reason(state: ClusterState) -> str | None:
    settings = state.settings
    if state.is_archived:
        return "the job is archived"
    if settings.paused:
        return f"training is paused; run `secagg resume{format_job_option(state.job)}`"
    if settings.max_versions is not None and state.head_manifest.version >= settings.max_versions:
        return f"max_versions={settings.max_versions} is reached"
    return None


def _can_plan_early(view: StateView) -> bool:
    forecast = view.state.forecast
    return (
        forecast is not None
        and forecast.is_reliable
        and forecast.applies_to(view.base_model, view.policy)
        and view.policy.sample_size <= _MAX_EARLY_SAMPLE_SIZE
        and not view.state.revealed_sets
    )


def _get_arrival_grace_seconds(settings: Settings) -> float:
    return max(settings.liveness_timeout_seconds, _MIN_ARRIVAL_GRACE_SECONDS)


class Scheduler:
    def __init__(self, presence: Presence, generator: random.Random) -> None:
        self.waiting_reason: str | None = None
        self.prefetch_seconds = 0.0
        """While the opening waits long for slow links, the others' downloads spread over this."""
        self._presence, self._generator = presence, generator
        self._due_since: float | None = None
        self._attempt_count = 0
        """Of the state that `_due_since` refers to. The driver may refuse a proposed opening."""
        self._has_announced = False
        """Whether the next sample was announced after the last attempt, instead of during it."""

    def get_overdue_seconds(self, view: StateView, now: float) -> float:
        """Return how long an attempt has been due, or 0 while the bounded waits explain that."""
        if self._due_since is None or view.state.attempt_count != self._attempt_count:
            return 0.0
        settings, due_seconds = view.state.settings, now - self._due_since
        arrival_seconds = _MAX_ARRIVAL_GRACE_COUNT * _get_arrival_grace_seconds(settings)
        return due_seconds if due_seconds > max(settings.round_seconds, arrival_seconds) else 0.0

    def plan_step(self, view: StateView, now: float) -> Proposal | None:
        """Announce a sample, open an attempt, or set `waiting_reason`."""
        if view.state.attempt_count != self._attempt_count:
            self._attempt_count, self._due_since = view.state.attempt_count, None
            self.prefetch_seconds = 0.0
        if proposal := advance_attempt_count(view):
            return proposal
        outcome = self._find_waiting_reason(view, now)
        if outcome is not None:
            self.waiting_reason, self._due_since = outcome, None
            return None
        if self._due_since is None:
            self._due_since = now
        deferred_sample = self._get_deferred_sample(view)
        result = deferred_sample or self._draw_when_ready(view, now - self._due_since, now)
        if isinstance(result, str):
            self.waiting_reason = result
            return None
        self.waiting_reason = None
        if view.pacing.is_measurable and not view.next_sample and not deferred_sample:
            self._has_announced, self._due_since = True, None
            return transitions.announce_sample(view.state, result)
        self._has_announced = False
        report_deadline = now + self._get_report_seconds(view, result)
        return transitions.open_attempt(
            view.state,
            view.policy.federation_id,
            result,
            now,
            report_deadline,
            may_plan_early=not deferred_sample and _can_plan_early(view),
            is_deferred=deferred_sample is not None,
        )

    def _get_deferred_sample(self, view: StateView) -> list[int] | None:
        """The attempt that drew this sample opened no sum, so its repetition discloses nothing."""
        retry, connected = view.state.retry, self._list_ready_sites(view)
        sites = [index for index in unpack_indexes(retry.deferred_sites) if index in connected]
        if len(sites) < view.policy.min_survivors or view.report_size_error:
            return None
        return draw_sample(view, self._generator, connected, unpack_indexes(retry.deferred_sample))

    def _list_ready_sites(self, view: StateView) -> Collection[int]:
        """A site that is still downloading the frozen part counts as not connected."""
        return self._presence.select_frozen_holders(self._presence.connected, view.state)

    def _get_report_seconds(self, view: StateView, sample: list[int]) -> float:
        connected, last_upload = self._list_ready_sites(view), view.state.last_upload
        return view.expected_pacing.get_report_seconds(
            [self._presence.get_report(index) for index in sample if index in connected],
            last_upload.seconds if last_upload else 0.0,
        )

    def _find_waiting_reason(self, view: StateView, now: float) -> str | None:
        if reason := _find_stop_reason(view.state):
            return reason
        if not has_incarnation(view):
            return "the authority has not confirmed the recovery; run `secagg authority sync`"
        if now < (opening_time := get_opening_time(view.state)):
            return f"the next attempt opens in {opening_time - now:.0f} s"
        if (connected_count := len(self._presence.connected)) < view.policy.min_survivors:
            return (
                f"{connected_count} sites are connected, "
                f"expected at least min_survivors={view.policy.min_survivors}"
            )
        if (ready_count := len(self._list_ready_sites(view))) < view.policy.min_survivors:
            return (
                f"{ready_count} of {connected_count} connected sites have downloaded the frozen "
                f"part, expected at least min_survivors={view.policy.min_survivors}"
            )
        return None

    def _draw_when_ready(self, view: StateView, due_seconds: float, now: float) -> list[int] | str:
        if view.report_size_error:
            return view.report_size_error
        connected, policy = self._list_ready_sites(view), view.policy
        liveness_timeout_seconds = view.state.settings.liveness_timeout_seconds
        kept: Collection[int] = view.next_sample
        present = [index for index in kept if index in connected]
        if not kept:
            grace_seconds = _get_arrival_grace_seconds(view.state.settings)
            is_arriving = (
                due_seconds < grace_seconds or now < self._presence.last_arrival_at + grace_seconds
            )
            enrolled_count = sum(not site.is_revoked for site in view.roster.sites)
            if (
                len(connected) < enrolled_count
                and is_arriving
                and due_seconds < _MAX_ARRIVAL_GRACE_COUNT * grace_seconds
            ):
                return f"{len(connected)} of {enrolled_count} sites are connected; waiting for more"
        elif 2 * len(present) < policy.sample_size + policy.min_survivors:
            # Substitutes have not prefetched, so they replace absent sites only as a last resort.
            if len(connected) > len(present) and due_seconds < liveness_timeout_seconds:
                return f"{len(present)} of {len(kept)} announced sites are connected"
            kept = present
        if reason := self._find_unprepared_sites(view, present, now - due_seconds, now):
            return reason
        sample = draw_sample(view, self._generator, connected, kept)
        if sample is None:
            return f"the roster cannot fill sample_size={policy.sample_size}; enroll more sites"
        if sum(index in connected for index in sample) < policy.min_survivors:
            # After a change of the policy or the roster, absent sites may displace connected ones.
            sample = draw_sample(view, self._generator, connected, present) or sample
        live_sites = [view.roster.sites[index] for index in sample if index in connected]
        organization_count = len({site.organization for site in live_sites})
        if len(live_sites) < policy.min_survivors or organization_count < policy.min_organizations:
            return (
                f"a sample holds {len(live_sites)} connected sites of {organization_count} "
                f"organizations, expected at least min_survivors={policy.min_survivors} and "
                f"min_organizations={policy.min_organizations}"
            )
        return sample

    def _find_unprepared_sites(
        self, view: StateView, announced: list[int], due_at: float, now: float
    ) -> str | None:
        """Announced sites get one `round_seconds` to prefetch, so a cadence is never delayed."""
        state, pacing = view.state, view.pacing
        round_seconds = state.settings.round_seconds
        reports = [self._presence.get_report(index) for index in announced]
        started_at = state.last_attempt.opened_at if state.last_attempt else -math.inf
        # After a pause, sites may have restarted or have let their rates expire.
        if self._has_announced or due_at > started_at + 2 * round_seconds:
            started_at = due_at
            timeouts = (
                pacing.get_report_timeout(report, state.settings.probe_seconds)
                for report in reports
            )
            if now < due_at + max(timeouts, default=0.0):
                return "announced sites are measuring their links"
        max_delay = started_at + round_seconds - now
        delays = map(pacing.get_opening_delay, reports)
        if delay := max((item for item in delays if 0 < item < max_delay), default=0.0):
            if (
                not self.prefetch_seconds
                and delay >= _MIN_PREFETCH_FRACTION * pacing.window_seconds
            ):
                self.prefetch_seconds = _PREFETCH_FRACTION * delay
            return "announced sites on slow links are still fetching the model"
        return None
