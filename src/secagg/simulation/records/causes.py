"""Which aborts and omitted sites have a cause in the history, other than a minority fault.

The reason that the leader gives is no evidence. It only selects the events to look for.
"""

import math
from collections import defaultdict
from collections.abc import Collection

from secagg.protocol.operations import AbortReason, AttemptRecord, Exclusion
from secagg.protocol.wire import unpack_indexes
from secagg.simulation.records import history as events
from secagg.simulation.records.history import History
from secagg.simulation.records.site_durations import DurationIndex

_REASONS_THAT_OMIT_DROPOUTS = (AbortReason.UPLOADS_DEFERRED, AbortReason.MISSED_FLOOR)
"""The retries of such an attempt do not wait for the sites that had dropped out of it."""
_MIN_RETRY_DIFFERENCE, _MAX_RETRY_DIFFERENCE = 3, 60
"""Within these limits, a retry's new set may differ from the opened ones by 1/4 of the sample."""


def _get_site_seconds(plan: events.AttemptPlanned) -> float:
    """Return the upload window without the time for the small sums."""
    return plan.window_seconds - plan.liveness_timeout_seconds


def _get_excluded_sites(record: AttemptRecord, *reasons: Exclusion) -> set[int]:
    """Without `reasons`, return the sites of all reasons."""
    packed = (record.exclusions.get(reason, b"") for reason in reasons or record.exclusions)
    return {site for indexes in packed for site in unpack_indexes(indexes)}


class RecordedCauses:
    """`outage_attempts` overlapped a loss of the majority, which explains any outcome."""

    def __init__(
        self,
        history: History,
        outage_attempts: Collection[int],
        durations: DurationIndex,
        min_survivors: int,
    ) -> None:
        self._durations, self._min_survivors = durations, min_survivors
        self._history, self._outage_attempts = history, outage_attempts
        self._records = {record.attempt: record for record in history.list_records()}
        self._records_by_base: dict[int, list[AttemptRecord]] = defaultdict(list)
        for record in self._records.values():
            self._records_by_base[record.base_version].append(record)
        self._dropped_sites: dict[int, set[int]] = defaultdict(set)
        for dropout in history.list_events(events.SiteDropped):
            self._dropped_sites[dropout.attempt].add(dropout.site)
        self._buggy_sites: dict[int, set[int]] = defaultdict(set)
        for bug in history.list_events(events.BuggyUpdateProduced):
            self._buggy_sites[bug.attempt].add(bug.site)
        plans = history.list_events(events.AttemptPlanned)
        self.plans = {plan.attempt: plan for plan in reversed(plans)}
        """The first event of each attempt. A later one only says that it has become infeasible."""
        self._infeasible_attempts = {plan.attempt for plan in plans if not plan.is_feasible}
        self.excused_attempts = {
            *outage_attempts,
            *(item.attempt for item in self._records.values() if self._has_abort_cause(item)),
        }

    def list_cut_off_sites(self, audit: events.VersionAudited) -> list[int]:
        """Return the sampled sites that a version omits without a recorded cause."""
        plan, record = self.plans.get(audit.attempt), self._records.get(audit.attempt)
        if plan is None or record is None or audit.attempt in self._outage_attempts:
            return []
        if not (omitted_sites := set(plan.sample).difference(audit.survivors)):
            return []
        return sorted(omitted_sites - self._list_explained_sites(record))

    def _has_abort_cause(self, record: AttemptRecord) -> bool:
        if record.abort_reason is None or (plan := self.plans.get(record.attempt)) is None:
            return False
        if self._has_too_few_sites(record):
            return True
        match record.abort_reason:
            case AbortReason.UPLOADS_DEFERRED:
                reasons = [item.abort_reason for item in self._list_earlier_attempts(record)]
                is_first = record.base_version == 0 and record.abort_reason not in reasons
                return is_first and self._has_delayed_upload(record)
            case AbortReason.MISSED_FLOOR:
                return self._has_lost_reporter(record)
            case AbortReason.RETRY_RULE:
                # A retry may repeat an opened set if all of its sites are available.
                available_sites = set(plan.sample) - self._list_unavailable_sites(record)
                site_sets = self._list_opened_sets(record)
                can_repeat = any(item <= available_sites for item in site_sets)
                return bool(site_sets) and (not can_repeat or self._has_lost_reporter(record))
            case _:
                return False

    def _has_too_few_sites(self, record: AttemptRecord) -> bool:
        plan, failed_sites = self.plans[record.attempt], self._list_failed_sites(record)
        if record.attempt in self._infeasible_attempts and failed_sites.intersection(plan.sample):
            return True
        uploads = self._history.list_events(events.UploadCommitted)
        committed_sites = {item.site for item in uploads if item.run == plan.run}
        sites = set(plan.sample) - (failed_sites - committed_sites)
        timely_sites = sites - (self._list_slow_sites(record) - committed_sites)
        return len(timely_sites) < self._min_survivors <= len(sites)

    def _list_slow_sites(self, record: AttemptRecord) -> set[int]:
        """Return the sites whose own transfers and training exceeded the upload window."""
        plan = self.plans[record.attempt]
        return {
            item.profile.site
            for item in self._durations.list_durations(plan, record)
            if item.total_seconds > _get_site_seconds(plan)
        }

    def _has_delayed_upload(self, record: AttemptRecord) -> bool:
        """Whether the wait for another site left a timely site too little time for its upload."""
        plan = self.plans[record.attempt]
        durations = self._durations.list_durations(plan, record)
        wait_seconds = min(
            max((item.preparation_seconds for item in durations), default=0.0),
            record.ended_at - record.opened_at,
        )
        return any(
            wait_seconds + plan.typical_upload_bytes / item.profile.up_rate
            > _get_site_seconds(plan)
            >= item.total_seconds
            for item in durations
            if item.profile.up_rate
        )

    def _has_lost_reporter(self, record: AttemptRecord) -> bool:
        """Whether a site dropped out after its report, and no live reporter was left out."""
        omitted_reporters = _get_excluded_sites(record) & {
            step.site
            for step in self._history.list_events(events.StepFinished)
            if (step.attempt, step.step) == (record.attempt, "report")
        }
        has_dropout = bool(omitted_reporters & self._dropped_sites[record.attempt])
        return has_dropout and omitted_reporters <= self._list_explained_sites(record)

    def _list_earlier_attempts(self, record: AttemptRecord) -> list[AttemptRecord]:
        """Of the same round."""
        records = self._records_by_base[record.base_version]
        return [item for item in records if item.attempt < record.attempt]

    def _list_opened_sets(self, record: AttemptRecord) -> list[frozenset[int]]:
        """Return the survivor sets whose vectors the round's earlier attempts have opened."""
        if not self._list_earlier_attempts(record):
            return []
        reveals = self._history.list_events(events.SharesRevealed)
        runs = {item.run for item in reveals if item.opens_vector}
        return [
            item.survivors
            for item in self._history.list_events(events.SurvivorsProposed)
            if item.run in runs
            and item.base_version == record.base_version
            and item.time < record.opened_at
        ]

    def _list_unavailable_sites(self, record: AttemptRecord) -> set[int]:
        sites = self._list_failed_sites(record) | self._list_slow_sites(record)
        for earlier in self._list_earlier_attempts(record)[-1:]:
            # The retry of a deferral awaits only the sites that had reported.
            if (
                earlier.abort_reason is AbortReason.UPLOADS_DEFERRED
                and earlier.attempt in self.plans
            ):
                sites |= self._list_slow_sites(earlier) & _get_excluded_sites(earlier)
        return sites

    def _list_failed_sites(self, record: AttemptRecord) -> set[int]:
        """Return the sites that dropped out or had a bug."""
        sites = self._dropped_sites[record.attempt] | self._buggy_sites[record.attempt]
        sites |= self._list_absent_sites(record)
        for earlier in self._list_earlier_attempts(record):
            sites |= self._buggy_sites[earlier.attempt]  # A retry may reuse the result.
            if earlier.abort_reason in _REASONS_THAT_OMIT_DROPOUTS:
                sites |= self._dropped_sites[earlier.attempt]
        return sites

    def _list_absent_sites(self, record: AttemptRecord) -> set[int]:
        """Return the dropouts of earlier attempts that had not returned when the keys closed."""
        drop_times = {
            item.site: item.time
            for item in self._history.list_events(events.SiteDropped)
            if item.attempt < record.attempt
        }
        closed_at = record.opened_at + record.phase_seconds.get("keys", 0.0)
        return drop_times.keys() - {
            item.site
            for item in self._history.list_events(events.SiteReturned)
            if drop_times.get(item.site, closed_at) < item.time < closed_at
        }

    def _list_explained_sites(self, record: AttemptRecord) -> set[int]:
        sites = self._list_unavailable_sites(record) | self._list_sites_without_frozen_part(record)
        return sites | self._list_retry_omissions(record, sites)

    def _list_sites_without_frozen_part(self, record: AttemptRecord) -> set[int]:
        """A heartbeat may take the liveness timeout to reach the leader."""
        plan = self.plans[record.attempt]
        if not plan.has_frozen_part:
            return set()
        report_times = {
            item.site: item.time
            for item in self._history.list_events(events.FrozenPartReported)
            if item.time < record.ended_at
        }
        audits = self._history.list_events(events.VersionAudited)
        holders = (item.survivors for item in audits if item.attempt < record.attempt)
        return {
            site
            for site in _get_excluded_sites(record, Exclusion.FROZEN_PART_PENDING)
            if report_times.get(site, math.inf) > record.opened_at - plan.liveness_timeout_seconds
        }.difference(*holders)

    def _list_retry_omissions(self, record: AttemptRecord, unavailable_sites: set[int]) -> set[int]:
        """Return the sites that a retry had to omit to repeat a set, or to differ from all sets."""
        sites = _get_excluded_sites(record, Exclusion.RETRY_RULE)
        if not sites or not (opened_sets := self._list_opened_sets(record)):
            return set()
        plan = self.plans[record.attempt]
        # The leader must count a proposed set as opened even if no member's answer was recorded.
        proposed_sets = [
            item.survivors
            for item in self._history.list_events(events.SurvivorsProposed)
            if item.base_version == record.base_version and item.time < record.opened_at
        ]
        survivors = set(plan.sample) - _get_excluded_sites(record)
        for site_set in proposed_sets:
            if survivors <= site_set <= survivors | (unavailable_sites - sites):
                return sites
        earlier_failures = {
            site
            for earlier in self._list_earlier_attempts(record)
            for reason in earlier.exclusions.keys() - {Exclusion.RETRY_RULE}
            for site in _get_excluded_sites(earlier, reason)
        }
        if not earlier_failures and set(plan.sample) == proposed_sets[-1] and not unavailable_sites:
            return set()  # The retry could have repeated that set.
        difference = min(max(len(plan.sample) // 4, _MIN_RETRY_DIFFERENCE), _MAX_RETRY_DIFFERENCE)
        added_count = len(survivors.difference(*proposed_sets))
        removed_sites = sites.intersection(*opened_sets) - earlier_failures
        if len(removed_sites) > max(difference - added_count, plan.min_organizations):
            removed_sites = set()
        return removed_sites | (sites & earlier_failures)
