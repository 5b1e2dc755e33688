"""When the next attempt opens, and with which sample.

A sample is announced during the round before, so that its slow links can prefetch the head version.
If none was, as for version 1 or after a restore, the leader first announces one and waits for the
sites' rates, unless the model is too small to measure a link. An attempt then waits for prefetches,
but at most `round_seconds` from the announcement, so a cadence is never delayed. In the pause
before a slot, fast links prefetch too.

Beside other jobs, each draw takes its probabilities from `joint_draw`. A site that is overbooked
nevertheless, because its rate was unknown or an attempt opens at an unexpected time, is replaced
before the opening. Only a retry waits for other jobs instead, and at most until its own next slot.
One that only takes over deferred uploads neither waits nor changes its sample.
"""

import dataclasses
import math
import random
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from secagg.protocol.jobs import format_job_option
from secagg.protocol.privacy.spending import MAX_CHARGED_ABORT_COUNT
from secagg.protocol.rounds import eligibility, transitions
from secagg.protocol.rounds.incarnations import advance_attempt_count, has_incarnation
from secagg.protocol.rounds.joint_draw import (
    JobDemand,
    JointDraw,
    Reservation,
    Window,
    rank_sites,
)
from secagg.protocol.rounds.link_sharing import compute_load
from secagg.protocol.rounds.pacing import SLOW_FRACTION
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.publication_reserve import get_extra_reserve_seconds
from secagg.protocol.rounds.retry_sample import RetrySampleCheck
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
_STALLED_ABORT_COUNT = 2
"""After this many consecutive aborts, a job reserves no link for its next attempt."""
_MAX_EARLY_SAMPLE_SIZE = 2**14
"""Each batch of reports adds a bitmap of the sample to the state record, whose size is limited."""


def draw_sample(
    view: StateView,
    generator: random.Random,
    connected: Collection[int],
    kept: Iterable[int] = (),
    ranking: Sequence[int] | None = None,
) -> list[int] | None:
    """Take `kept`, then connected sites, then the others, each uniformly, under the cap.

    One connected site of each of `min_organizations` organizations precedes them all. With
    `ranking`, the connected sites come in that order, and those that it omits come last.
    Returns None if the roster cannot fill a sample.
    """
    sites, policy = view.roster.sites, view.policy

    def shuffle_sites(group: Iterable[int]) -> list[int]:
        indexes = sorted(filter(view.roster.is_enrolled, group))
        generator.shuffle(indexes)
        return indexes

    candidates = [
        *shuffle_sites(kept),
        *(
            shuffle_sites(connected)
            if ranking is None
            else filter(view.roster.is_enrolled, ranking)
        ),
        *sorted(shuffle_sites(range(len(sites))), key=lambda index: index in connected),
    ]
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
    if exceeds_charged_aborts(state):
        return (
            f"{state.retry.charged_abort_count} attempts spent privacy budget without a version; "
            f"remove the cause, and run `secagg retry allow{format_job_option(state.job)}`"
        )
    return None


def exceeds_charged_aborts(state: ClusterState) -> bool:
    return state.retry.charged_abort_count >= MAX_CHARGED_ABORT_COUNT


def _can_plan_early(view: StateView) -> bool:
    forecast = view.state.forecast
    return (
        forecast is not None
        and forecast.is_reliable
        and not view.policy.is_private
        and forecast.applies_to(view.base_model, view.policy)
        and view.policy.sample_size <= _MAX_EARLY_SAMPLE_SIZE
        and not view.state.revealed_sets
    )


def _get_arrival_grace_seconds(settings: Settings) -> float:
    return max(settings.liveness_timeout_seconds, _MIN_ARRIVAL_GRACE_SECONDS)


def _get_expected_seconds(state: ClusterState) -> float:
    """Return for how long an attempt keeps its sites from other jobs."""
    record = state.last_attempt
    if state.settings.back_to_back and record is not None and record.version is not None:
        return record.ended_at - record.opened_at
    return state.settings.round_seconds


def _get_next_window(state: ClusterState, now: float) -> Window:
    """Return when the next attempt is expected, unless it is a retry."""
    settings, record, starts_at = state.settings, state.last_attempt, now
    if state.slot_at is not None and not settings.back_to_back:
        starts_at = max(starts_at, state.slot_at + settings.round_seconds)
    if state.attempt is not None:
        seconds = record.ended_at - record.opened_at if record else settings.round_seconds
        starts_at = max(starts_at, state.attempt.opened_at + seconds)
    return Window(starts_at, _get_expected_seconds(state))


class Scheduler:
    """Plans one job's steps between attempts, and draws its samples.

    The `Leader` calls `plan_step` while no attempt is open. If none can open, `waiting_reason`
    holds the cause that `secagg status` shows.
    """

    def __init__(self, presence: Presence, generator: random.Random, joint_draw: JointDraw) -> None:
        self.joint_draw = joint_draw
        self.waiting_reason: str | None = None
        self.prefetch_seconds = 0.0
        """While the opening waits for its slot or for slow links, downloads spread over this."""
        self._presence, self._generator = presence, generator
        self._due_since: float | None = None
        self._attempt_count = 0
        """Of the state that `_due_since` refers to. The driver may refuse a proposed opening."""
        self._has_announced = False
        """Whether the next sample was announced after the last attempt, instead of during it."""
        self._latest_draw: tuple[ClusterState, Reservation] | None = None
        """With the state that it was drawn from. Other jobs must see it before it is committed."""
        self._revised_at = -math.inf
        """When the announced sample was last checked for overbooked sites."""
        self._replaced_at = -math.inf
        """When it last got substitutes, which need time to measure their links."""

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
            self._prefetch_until_opening(view, now)
            return None
        if self._due_since is None:
            self._due_since = now
        if not (deferred_sample := self._get_deferred_sample(view, now)):
            if self._should_retry_wait(view, now):
                self.waiting_reason = "the retry waits for other jobs to release its sites' links"
                self._due_since = None
                return None
            if proposal := self._revise_announcement(view, now):
                return proposal
        result = deferred_sample or self._draw_when_ready(view, now - self._due_since, now)
        if isinstance(result, str):
            self.waiting_reason, self._latest_draw = result, None
            return None
        self.waiting_reason = None
        if view.pacing.is_measurable and not view.next_sample and not deferred_sample:
            self._has_announced, self._due_since = True, None
            return transitions.announce_sample(view.state, result)
        self._has_announced = False
        report_deadline = now + self._get_report_seconds(view, result, now)
        proposal = transitions.open_attempt(
            view.state,
            view.policy.federation_id,
            result,
            now,
            report_deadline,
            may_plan_early=not deferred_sample and _can_plan_early(view),
            is_deferred=deferred_sample is not None,
            round_trip_seconds=self._presence.round_trip_seconds,
        )
        state = proposal.state
        slot_at = self.joint_draw.align_slot(state.job, state.job_names, state.slot_at or now, now)
        return dataclasses.replace(proposal, state=replace(state, slot_at=slot_at))

    def _prefetch_until_opening(self, view: StateView, now: float) -> None:
        """The head is the next attempt's base, so a download now costs no additional byte.

        In a short pause only some sites start, and the nodes pace the others after the opening.
        """
        pacing, idle_seconds = view.pacing, get_idle_seconds(view.state, now)
        if pacing.is_measurable and 0 < idle_seconds < math.inf and not self.prefetch_seconds:
            self.prefetch_seconds = max(
                _PREFETCH_FRACTION * idle_seconds, _MIN_PREFETCH_FRACTION * pacing.window_seconds
            )

    def draw_next_sample(self, view: StateView, now: float) -> list[int] | None:
        """Return the sample that the open attempt announces for the one after it."""
        window = _get_next_window(view.state, now)
        sites = self._presence.list_available_sites(now)
        return self._draw(
            view, self.list_candidates(view, sites, window.starts_at), (), window, now
        )

    def list_candidates(
        self, view: StateView, indexes: Collection[int], opens_at: float
    ) -> Collection[int]:
        """An ineligible site counts as not connected."""
        return eligibility.select_eligible_sites(self._presence, indexes, view, opens_at)

    def _list_ready_sites(self, view: StateView, now: float) -> Collection[int]:
        return self.list_candidates(view, self._presence.connected, now)

    def describe_demand(self, view: StateView, upload_end: float, now: float) -> JobDemand:
        """`upload_end` is when the open attempt's last upload ends at the latest."""
        state, run, window = view.state, view.run, _get_next_window(view.state, now)
        sites = self._presence.list_available_sites(now)
        candidates = self.list_candidates(view, sites, window.starts_at)
        is_active = (
            _find_stop_reason(state) is None
            and state.abort_count < _STALLED_ABORT_COUNT
            and len(candidates) >= view.policy.min_survivors
            and (now < run.attempt.deadline if run else not self.get_overdue_seconds(view, now))
        )
        samples = []
        if self._latest_draw is not None and self._latest_draw[0] is state:
            samples.append(self._latest_draw[1])
        elif is_active and view.next_sample:
            samples.append(Reservation(view.next_sample, window))
        pending_samples = list(samples)
        # Deferred uploads start at once, and so fit beside another job's download and training.
        if run is not None and now < run.attempt.deadline and not run.attempt.awaited_sites:
            opened_at, sample = run.attempt.opened_at, run.context.sample
            samples.append(Reservation(sample, Window(opened_at, window.seconds)))
            pending_sites = [
                index
                for position, index in enumerate(sample)
                if not (run.committed[position] or run.is_closed(position))
            ]
            pending_window = Window(opened_at, upload_end - opened_at)
            pending_samples.append(Reservation(pending_sites, pending_window))
        has_cadence = not (state.settings.back_to_back or state.is_archived)
        return JobDemand(
            pacing=view.expected_pacing,
            sample_size=view.policy.sample_size,
            candidates=candidates,
            is_active=is_active,
            period_seconds=state.settings.round_seconds if has_cadence else None,
            slot_at=state.slot_at,
            samples=tuple(samples),
            pending_samples=tuple(pending_samples),
        )

    def _draw(
        self,
        view: StateView,
        connected: Collection[int],
        kept: Collection[int],
        window: Window,
        now: float,
    ) -> list[int] | None:
        """Like `draw_sample`, but within the capacity of the links that other jobs use too."""
        job, ranking = view.state.job, None
        overbooked = self.joint_draw.list_overbooked_sites(job, kept, window, now)
        if (overbooked or len(kept) < view.policy.sample_size) and (
            probabilities := self.joint_draw.compute_probabilities(
                job, connected, window, view.roster, now
            )
        ):
            replaced = {index for index in overbooked if probabilities.get(index) == 0}
            ranking = self._rank_candidates(view, probabilities, replaced)
            kept = set(kept) - replaced
        sample = draw_sample(view, self._generator, connected, kept, ranking)
        self._latest_draw = (view.state, Reservation(sample, window)) if sample else None
        return sample

    def _rank_candidates(
        self, view: StateView, probabilities: Mapping[int, float], replaced: set[int]
    ) -> list[int]:
        """An absent site is a better filler than a busy one, unless the attempt could abort."""
        ranking = rank_sites(probabilities, self._generator)
        if replaced:
            ranking.sort(key=lambda index: self._get_substitute_key(view, index))
        busy_sites = sorted(index for index, value in probabilities.items() if not value)
        self._generator.shuffle(busy_sites)
        busy_sites.sort(key=lambda index: index not in replaced)
        min_live_count = math.ceil((view.policy.sample_size + view.policy.min_survivors) / 2)
        return ranking + busy_sites[: max(min_live_count - len(ranking), 0)]

    def _get_substitute_key(self, view: StateView, index: int) -> tuple[bool, bool]:
        """It has not prefetched, so a link that is known to be fast comes first."""
        rates = self.joint_draw.get_rates(index)
        return compute_load(view.pacing, rates) > SLOW_FRACTION, not rates.upload

    def _get_opening_window(self, view: StateView, now: float) -> Window:
        return Window(now, _get_expected_seconds(view.state))

    def _list_overbooked_sites(
        self, view: StateView, sites: Collection[int], now: float
    ) -> set[int]:
        window = self._get_opening_window(view, now)
        return self.joint_draw.list_overbooked_sites(view.state.job, sites, window, now)

    def _should_retry_wait(self, view: StateView, now: float) -> bool:
        """Its sample was drawn for the next slot, when those links are free."""
        state = view.state
        if not state.abort_count or _get_next_window(state, now).starts_at <= now:
            return False
        return bool(self._list_overbooked_sites(view, view.next_sample, now))

    def _revise_announcement(self, view: StateView, now: float) -> Proposal | None:
        """Replace overbooked sites now, so that they do not prefetch for too many jobs."""
        if now < self._revised_at + view.state.settings.heartbeat_seconds:
            return None
        self._revised_at = now
        if not (overbooked := self._list_overbooked_sites(view, view.next_sample, now)):
            return None
        window, connected = self._get_opening_window(view, now), self._list_ready_sites(view, now)
        sample = self._draw(view, connected, view.next_sample, window, now)
        if sample and len(self._list_overbooked_sites(view, sample, now)) < len(overbooked):
            self._replaced_at = now
            return transitions.announce_sample(view.state, sample)
        self._latest_draw = None
        return None

    def _get_deferred_sample(self, view: StateView, now: float) -> list[int] | None:
        """The attempt that drew this sample opened no sum, so its repetition discloses nothing."""
        retry, connected = view.state.retry, self._list_ready_sites(view, now)
        sites = [index for index in unpack_indexes(retry.deferred_sites) if index in connected]
        if len(sites) < view.policy.min_survivors or view.report_size_error:
            return None
        return draw_sample(view, self._generator, connected, unpack_indexes(retry.deferred_sample))

    def _get_report_seconds(self, view: StateView, sample: list[int], now: float) -> float:
        connected, last_upload = self._list_ready_sites(view, now), view.state.last_upload
        distance_seconds = get_extra_reserve_seconds(
            view.state, len(sample), self._presence.round_trip_seconds
        ) - get_extra_reserve_seconds(view.state, len(sample))
        return view.expected_pacing.shorten_window(distance_seconds).get_report_seconds(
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
        return eligibility.describe_ineligible_sites(self._presence, view, now)

    def _draw_when_ready(self, view: StateView, due_seconds: float, now: float) -> list[int] | str:
        if view.report_size_error:
            return view.report_size_error
        connected, policy = self._list_ready_sites(view, now), view.policy
        liveness_timeout_seconds = view.state.settings.liveness_timeout_seconds
        # A delayed opening may no longer fit the windows of some announced sites.
        declining = eligibility.list_declining_sites(self._presence, view, now)
        kept: Collection[int] = view.next_sample - declining
        present = [index for index in kept if index in connected]
        if not kept:
            grace_seconds = _get_arrival_grace_seconds(view.state.settings)
            is_arriving = (
                due_seconds < grace_seconds or now < self._presence.last_arrival_at + grace_seconds
            )
            enrolled_count = sum(not site.is_revoked for site in view.roster.sites)
            if (
                len(connected) + len(declining) < enrolled_count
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
        window = self._get_opening_window(view, now)
        sample = self._draw(view, connected, kept, window, now)
        if sample is None:
            return f"the roster cannot fill sample_size={policy.sample_size}; enroll more sites"
        if sum(index in connected for index in sample) < policy.min_survivors:
            # After a change of the policy or the roster, absent sites may displace connected ones.
            sample = self._draw(view, connected, present, window, now) or sample
        if view.state.revealed_sets:
            sample = self._revise_retry_sample(view, sample, connected, window, now)
        live_sites = [view.roster.sites[index] for index in sample if index in connected]
        organization_count = len({site.organization for site in live_sites})
        if len(live_sites) < policy.min_survivors or organization_count < policy.min_organizations:
            return (
                f"a sample holds {len(live_sites)} connected sites of {organization_count} "
                f"organizations, expected at least min_survivors={policy.min_survivors} and "
                f"min_organizations={policy.min_organizations}"
            )
        return sample

    def _revise_retry_sample(
        self,
        view: StateView,
        sample: list[int],
        connected: Collection[int],
        window: Window,
        now: float,
    ) -> list[int]:
        """Prefer `sample`, then the opened set, then the sites that were in no opened set."""
        check = RetrySampleCheck(view, connected)
        if check.is_sufficient(sample):
            return sample
        if not check.opened_set <= check.usable_sites:
            new_sample = self._draw(view, check.usable_sites, check.new_sites, window, now)
            if new_sample and check.may_have_new_set(new_sample):
                return new_sample
        kept = check.opened_set if check.opened_set <= set(connected) else sample
        return self._draw(view, connected, kept, window, now) or sample

    def _find_unprepared_sites(
        self, view: StateView, announced: list[int], due_at: float, now: float
    ) -> str | None:
        """Announced sites get one `round_seconds` to prefetch, so a cadence is never delayed.

        Without a cadence they get a second one if another job may have held their downlinks.
        """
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
            if now < max(due_at, self._replaced_at) + max(timeouts, default=0.0):
                return "announced sites are measuring their links"
        max_delay = started_at + round_seconds - now
        delays = list(filter(None, map(pacing.get_opening_delay, reports)))
        if (
            state.settings.back_to_back
            and any(item >= max_delay for item in delays)
            and self.joint_draw.has_competing_job(state.job, now)
        ):
            max_delay += round_seconds
        if delay := max((item for item in delays if item < max_delay), default=0.0):
            if (
                not self.prefetch_seconds
                and delay >= _MIN_PREFETCH_FRACTION * pacing.window_seconds
            ):
                self.prefetch_seconds = _PREFETCH_FRACTION * delay
            return "announced sites on slow links are still fetching the model"
        return None
