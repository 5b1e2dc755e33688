"""The leader's choice of a survivor set that the retry rule permits.

Who survives is known only at the end of the upload phase, and a committed upload cannot leave the
sum. A retry therefore defers some uploads, and decides last which of them to add.
Sites are identified by roster index.
"""

import itertools
import random
from collections import Counter
from collections.abc import Callable, Iterator, Set

from secagg.protocol.rounds.retry_rule import RetryRule

_MAX_EXHAUSTIVE_SITE_COUNT = 10
_GREEDY_PASS_BUDGET = 64
"""Divided by the number of known sets, to which the time of one pass is proportional."""
_MAX_OPTIONAL_SITE_COUNT = 60
"""Limits the uploads that are deferred only to give the search more sets. Each takes disk space."""


def select_deferred_sites(
    rule: RetryRule,
    participants: Set[int],
    generator: random.Random,
    is_admissible: Callable[[Set[int]], bool],
    follows_refusal: bool = False,
) -> set[int]:
    """Return the sites that `select_survivors` may leave out.

    The covering sites can leave too few survivors, and ignore combinations of sums. More are added
    if they yield no set, or if `follows_refusal`, because a later dropout can have that effect too.
    """
    if len(rule.possible_differences) > 1 and len(participants) <= _MAX_EXHAUSTIVE_SITE_COUNT:
        return set(participants)  # So few cannot spare the covering sites of several sets.
    deferred = _select_covering_sites(rule, participants, generator, is_admissible)
    committed = participants - deferred
    if follows_refusal or not (
        rule.is_permitted(participants)
        or (is_admissible(committed) and rule.is_permitted(committed))
        or select_survivors(rule, committed, deferred, is_admissible)
    ):
        count = min(len(committed), _MAX_OPTIONAL_SITE_COUNT)
        deferred.update(generator.sample(sorted(committed), count))
    return deferred


def _select_covering_sites(
    rule: RetryRule,
    participants: Set[int],
    generator: random.Random,
    is_admissible: Callable[[Set[int]], bool],
) -> set[int]:
    """Return sites without which every subset of `participants` has the preferred differences."""
    candidates = sorted(participants)
    generator.shuffle(candidates)
    # Leaving out an organization's only site would count against `min_organizations`.
    site_counts = Counter(map(rule.get_organization, candidates))
    only_sites = {index for index in candidates if site_counts[rule.get_organization(index)] == 1}
    candidates.sort(key=only_sites.__contains__)
    spare_count = max(0, len(site_counts) - rule.min_organizations)
    deferred: set[int] = set()
    for minimum in (*rule.preferred_differences, *rule.possible_differences):
        missing = set(minimum.known_set - participants)
        if missing and not rule.compute_shortfall(minimum, minimum.known_set - missing):
            continue
        missing |= minimum.known_set & deferred
        members = [index for index in candidates if index in minimum.known_set]
        organizations = rule.get_organizations(missing)
        for index in members:
            is_new = rule.get_organization(index) not in organizations
            if is_new and len(organizations) < minimum.organization_count:
                organizations.add(rule.get_organization(index))
                missing.add(index)
        for index in members:
            required_count = max(0, len(missing & only_sites) - spare_count)
            if len(missing) - required_count >= minimum.site_count:
                break
            missing.add(index)
        deferred |= missing & participants
        additional = participants - minimum.known_set
        if (
            minimum in rule.preferred_differences
            or len(deferred | additional) <= _MAX_OPTIONAL_SITE_COUNT
            or not is_admissible(minimum.known_set - missing)
        ):
            deferred |= additional  # So that the equal set stays possible.
    return deferred


def select_survivors(
    rule: RetryRule,
    committed: Set[int],
    deferred: Set[int],
    is_admissible: Callable[[Set[int]], bool],
) -> Set[int] | None:
    """Return a permitted set of all `committed` and some `deferred` sites, or None.

    It is the largest of those that come closest to the preferred, then the possible differences.
    """
    available = committed | deferred
    if not is_admissible(available):
        return None

    def compute_cost(survivors: Set[int]) -> tuple[int, ...]:
        minimums = [] if survivors in rule.revealed_sets else rule.preferred_differences
        shortfall = max((rule.compute_shortfall(item, survivors) for item in minimums), default=0)
        possible = rule.possible_differences
        # Enough sites come first, because a roster may lack the organizations for any difference.
        is_close = rule.list_close_flags(survivors)
        shortfalls = (rule.compute_shortfall(item, survivors) for item in possible)
        remaining = (
            0 if close else count for close, count in zip(is_close, shortfalls, strict=True)
        )
        return shortfall, *is_close, *remaining, len(available) - len(survivors)

    if not any(compute_cost(available)) and rule.is_permitted(available):
        return available
    site_sets = [*rule.known_sets, *(item.known_set for item in rule.possible_differences)]
    removals = [available - item for item in site_sets if committed <= item <= available]
    removals += dict.fromkeys(_iterate_removals(rule, available, sorted(deferred)))
    if not committed and len(deferred) > _MAX_EXHAUSTIVE_SITE_COUNT:
        # A greedy search of all sites can miss what a search of only the covering sites finds.
        covering = _select_covering_sites(rule, available, random.Random(0), is_admissible)
        removals += dict.fromkeys(_iterate_removals(rule, available, sorted(covering)))
    removals.sort(key=lambda removed: compute_cost(available - removed))
    candidates = (available - removed for removed in removals)
    return next(filter(rule.is_permitted, filter(is_admissible, candidates)), None)


def _iterate_removals(
    rule: RetryRule, available: Set[int], removable: list[int]
) -> Iterator[frozenset[int]]:
    if len(removable) <= _MAX_EXHAUSTIVE_SITE_COUNT:
        for count in range(len(removable) + 1):
            yield from map(frozenset, itertools.combinations(removable, count))
        return
    generator = random.Random(0)
    set_count = len(rule.known_sets) + len(rule.possible_differences)
    for _ in range(max(2, _GREEDY_PASS_BUDGET // max(1, set_count))):
        generator.shuffle(removable)
        removed = frozenset[int]()
        yield removed
        while (index := _select_removal(rule, available - removed, removable)) is not None:
            removed |= {index}
            yield removed


def _select_removal(rule: RetryRule, survivors: Set[int], removable: list[int]) -> int | None:
    """Return the first site of `removable` whose absence enlarges too small a difference."""
    remaining = [index for index in removable if index in survivors]
    for minimum in (
        rule.required_differences + rule.preferred_differences + rule.possible_differences
    ):
        if rule.compute_shortfall(minimum, survivors):
            organizations = rule.get_organizations(minimum.known_set ^ survivors)
            if len(organizations) >= minimum.organization_count:
                organizations.clear()
            for index in remaining:
                if index in minimum.known_set and rule.get_organization(index) not in organizations:
                    return index
    return remaining[0] if remaining and rule.list_exposed_sites(survivors) else None
