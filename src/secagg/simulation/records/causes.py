"""Which aborts and omitted sites have a cause in the history, other than a minority fault.

The reason that the leader gives is no evidence. It only selects the events to look for.
"""

from collections import defaultdict
from collections.abc import Collection

from secagg.protocol.operations import AbortReason, AttemptRecord, Exclusion
from secagg.protocol.wire import unpack_indexes
from secagg.simulation.records import history as events
from secagg.simulation.records.history import History

_REASONS_THAT_OMIT_DROPOUTS = (AbortReason.UPLOADS_DEFERRED, AbortReason.MISSED_FLOOR)
"""The retries of such an attempt do not wait for the sites that had dropped out of it."""


def _get_excluded_sites(record: AttemptRecord, *reasons: Exclusion) -> set[int]:
    """Without `reasons`, return the sites of all reasons."""
    packed = (record.exclusions.get(reason, b"") for reason in reasons or record.exclusions)
    return {site for indexes in packed for site in unpack_indexes(indexes)}


class RecordedCauses:
    """`outage_attempts` overlapped a loss of the majority, which explains any outcome."""

    def __init__(self, history: History, outage_attempts: Collection[int]) -> None:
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
        self.excused_attempts = {
            *outage_attempts,
            *(plan.attempt for plan in plans if not plan.is_feasible),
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
        if (plan := self.plans.get(record.attempt)) is None:
            return False
        match record.abort_reason:
            case AbortReason.UPLOADS_DEFERRED:
                reasons = [item.abort_reason for item in self._list_earlier_attempts(record)]
                is_first = record.base_version == 0 and record.abort_reason not in reasons
                return is_first and plan.has_delayed_uploads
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
        """Return the sites that dropped out, had a bug, or could not finish on their links."""
        sites = self._dropped_sites[record.attempt] | self._buggy_sites[record.attempt]
        sites.update(self.plans[record.attempt].slow_sites, self._list_absent_sites(record))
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
        sites = self._list_unavailable_sites(record)
        if self._list_opened_sets(record):
            sites |= _get_excluded_sites(record, Exclusion.RETRY_RULE)
        if self.plans[record.attempt].has_frozen_part:
            audits = self._history.list_events(events.VersionAudited)
            holders = (item.survivors for item in audits if item.attempt < record.attempt)
            sites |= _get_excluded_sites(record, Exclusion.FROZEN_PART_PENDING).difference(*holders)
        return sites
