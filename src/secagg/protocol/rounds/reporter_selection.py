"""Which of the sites that have reported enter the size sum.

A first attempt takes all of them. A retry leaves out the sites of `RetryState.omitted_sites`, and
those that the retry check requires. This precedes the size sum, so no sum of the attempt holds the
report of such a site. Sites are identified by roster index.

For the retry check, the leader repeats an opened set or leaves out sites at random, because it does
not know their sample counts. Beyond those that the check needs, it leaves out up to a quarter of
the sample, `_MAX_PREFERRED_DIFFERENCE` sites or half of the spare sites.
"""

import itertools
import operator
import random
from collections import Counter
from collections.abc import Set

from secagg.protocol.descriptor import RunContext
from secagg.protocol.operations import Exclusion
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.wire import unpack_indexes

_MAX_PREFERRED_DIFFERENCE = 60


class ReporterSelection:
    """Selects the reporters that an attempt leaves out, so that its sum may be opened.

    The report planner calls `select_exclusions` before it commits the set of the size sum.
    """

    def __init__(self, context: RunContext, state: ClusterState, generator: random.Random) -> None:
        self._context, self._generator = context, generator
        self._rule = RetryRule(context, state.known_sums)
        self._omitted_sites = state.retry.omitted_sites
        failed_sets = (frozenset(unpack_indexes(item)) for item in state.retry.failed_sets or [b""])
        self._recent_failures: list[Set[int]] = list(
            itertools.accumulate(failed_sets, operator.or_)
        )
        """The sites that failed in the last attempt, in the last two, and so on."""

    def select_exclusions(self, available: Set[int]) -> dict[int, Exclusion] | None:
        """Return the sites to leave out, or None if no subset is admissible and permitted."""
        if not self._is_admissible(available):
            return None
        remaining = set(available)
        for index in self._omitted_sites:
            if self._is_admissible(remaining - self._recent_failures[0] - {index}):
                remaining.discard(index)
        for candidates in (remaining, available):
            if reporters := self._select_permitted_set(candidates):
                return {
                    index: self._omitted_sites.get(index, Exclusion.RETRY_RULE)
                    for index in available - reporters
                }
        return None

    def _is_admissible(self, indexes: Set[int]) -> bool:
        positions = (self._context.position_by_index[index] for index in indexes)
        return self._context.find_set_error(positions) is None

    def _select_permitted_set(self, available: Set[int]) -> Set[int] | None:
        """Choose between a new set and the repetition of an opened one.

        The largest wins, among those that best tolerate a repetition of the recent failures.
        """
        rule = self._rule
        if not rule.revealed_sets:
            return available
        options = [
            self._create_new_set(item)
            for item in (available, *(available - failed for failed in self._recent_failures))
        ]
        # Every member permits the latest set. One that missed a sum may refuse an earlier set.
        options += [item for item in rule.revealed_sets if item <= available][-1:]

        def can_publish(indexes: Set[int]) -> bool:
            return self._is_admissible(indexes) and rule.is_permitted(indexes)

        def rank_option(option: Set[int]) -> tuple[int, ...]:
            return *(can_publish(option - failed) for failed in self._recent_failures), len(option)

        return max(filter(can_publish, options), key=rank_option, default=None)

    def _create_new_set(self, available: Set[int]) -> Set[int]:
        """Remove sites that were in every opened set, until the difference is large enough.

        Sample counts are secret, so only many differing sites are likely to cover a large one.
        Beyond the required difference, up to half of the spare sites therefore go too.
        """
        rule, policy = self._rule, self._context.policy
        preferred_count = min(policy.sample_size // 4, _MAX_PREFERRED_DIFFERENCE)
        preferred_survivor_count = (len(available) + policy.min_survivors + 1) // 2
        survivors, added = set(available), available - rule.seen_sites
        difference = {*added, *(rule.common_sites - available)}
        candidates = self._order_candidates(available & rule.common_sites)

        def remove_site(index: int) -> None:
            covering_sites = added | (rule.common_sites & survivors) - {index}
            if rule.is_large_enough(covering_sites) and self._is_admissible(survivors - {index}):
                survivors.discard(index)
                difference.add(index)

        for index in candidates:
            organizations = rule.get_organizations(difference)
            if len(organizations) >= policy.min_organizations:
                break
            if not rule.get_organizations([index]) <= organizations:
                remove_site(index)
        for index in candidates:
            if rule.is_large_enough(difference) and (
                len(difference) >= preferred_count or len(survivors) <= preferred_survivor_count
            ):
                break
            remove_site(index)
        return survivors

    def _order_candidates(self, indexes: Set[int]) -> list[int]:
        """Sites whose organization has another one come first, and among them the failed ones."""
        sites = self._context.roster.sites
        site_counts = Counter(sites[index].organization for index in indexes)
        candidates = sorted(indexes)
        self._generator.shuffle(candidates)
        return sorted(
            candidates,
            key=lambda index: (
                site_counts[sites[index].organization] == 1,
                index not in self._recent_failures[-1],
            ),
        )
