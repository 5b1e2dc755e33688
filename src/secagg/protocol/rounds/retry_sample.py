"""Which sample lets a retry pass the retry rule. A uniform draw from a small roster may not."""

from collections.abc import Collection, Iterable, Set

from secagg.protocol.operations import Exclusion
from secagg.protocol.rounds.retry_rule import MIN_DIFFERENT_SITES, RetryRule
from secagg.protocol.rounds.view import StateView
from secagg.protocol.wire import unpack_indexes


class RetrySampleCheck:
    """Assumes that a site that failed in the last attempt fails again. The state has a sum.

    A sample without that site clears the assumption, so failing retries alternate between the
    opened set and a new one.
    """

    def __init__(self, view: StateView, connected: Collection[int]) -> None:
        state = view.state
        self._rule, self._policy = RetryRule(view, state.known_sums), view.policy
        ignored_reasons = {Exclusion.RETRY_RULE, Exclusion.NOT_CONNECTED}
        if state.retry.accepts_changed_results:
            ignored_reasons.add(Exclusion.RESULT_CHANGED)
        failures = state.last_attempt.failures if state.last_attempt else {}
        self.usable_sites = set(connected).difference(
            *(unpack_indexes(failures[reason]) for reason in failures.keys() - ignored_reasons)
        )
        self.new_sites = self.usable_sites - self._rule.seen_sites
        self.opened_set = self._rule.revealed_sets[-1]

    def _is_admissible(self, indexes: Set[int], removed_count: int = 0) -> bool:
        return (
            len(indexes) - removed_count >= self._policy.min_survivors
            and len(self._rule.get_organizations(indexes)) >= self._policy.min_organizations
        )

    def is_sufficient(self, sample: Iterable[int]) -> bool:
        """Whether the usable sites of `sample` hold the opened set, or are permitted together."""
        sites = self.usable_sites.intersection(sample)
        return self.opened_set <= sites or (
            self._is_admissible(sites) and self._rule.is_permitted(sites)
        )

    def may_have_new_set(self, sample: Iterable[int]) -> bool:
        """Whether leaving out some usable sites gives the rule's site counts."""
        rule, sites = self._rule, self.usable_sites.intersection(sample)
        added_count, kept_count = len(sites & self.new_sites), len(sites & rule.common_sites)
        difference_count = added_count + len(rule.common_sites) - kept_count
        removed_count = max(MIN_DIFFERENT_SITES - difference_count, 0)
        return (
            not rule.is_full
            and added_count + kept_count - removed_count >= MIN_DIFFERENT_SITES
            and self._is_admissible(sites, removed_count)
        )
