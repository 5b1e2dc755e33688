"""The retry rule: which survivor sets may be opened, given the sums known on the same base.

Two sums on one base expose the sites that are in only one of them. docs/threat-model.md states the
rule. Sites are identified by roster index.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence, Set
from dataclasses import dataclass
from typing import TYPE_CHECKING

import numpy as np

from secagg.protocol.descriptor import RunContext
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.wire import unpack_indexes

if TYPE_CHECKING:
    from secagg.protocol.rounds.view import StateView

MIN_DIFFERENT_SITES = 3
_MAX_PREFERRED_SITES = 60
_TOLERANCE = 1e-9
_UNKNOWN_NAME = "(not in the roster)"
"""Such a site may belong to any organization, so it adds none to a difference."""
_MIN_TRAILER_ORGANIZATIONS = 2
"""Only the coordinator sees a trailer, so no organization can subtract its own sites from one."""


@dataclass(frozen=True)
class MinDifference:
    """What a survivor set that does not equal `known_set` must differ from it by."""

    known_set: frozenset[int]
    site_count: int
    organization_count: int


def _get_preferred_site_count(sample_size: int) -> int:
    """Sample counts are secret, so only many differing sites are likely to cover a large one."""
    return min(max(sample_size // 4, MIN_DIFFERENT_SITES), _MAX_PREFERRED_SITES)


def _find_isolated_sites(site_sets: Sequence[Set[int]], groups: Iterable[Set[int]]) -> set[int]:
    """Return the sites that a combination of the sums gives alone, in pairs or as one group."""
    indexes = np.array(sorted(set[int]().union(*site_sets)))
    matrix = np.array([np.isin(indexes, list(sites)) for sites in site_sets], dtype=np.float64)
    _, singular_values, rows = np.linalg.svd(matrix, full_matrices=False)
    basis = rows[singular_values > _TOLERANCE * singular_values[0]]
    # A unit vector of the span lies within some columns exactly if their spectral norm is 1.
    weights = (basis**2).sum(axis=0)
    is_single = weights > 1 - _TOLERANCE
    isolated = set(indexes[is_single].tolist())
    basis, weights, indexes = basis[:, ~is_single], weights[~is_single], indexes[~is_single]
    for column in np.flatnonzero(weights > 1 / 2 - _TOLERANCE):
        determinants = (1 - weights[column]) * (1 - weights) - (basis[:, column] @ basis) ** 2
        determinants[column] = 1
        if partners := indexes[determinants < _TOLERANCE].tolist():
            isolated.update([int(indexes[column]), *partners])
    for group in groups:
        is_member = np.isin(indexes, list(group))
        may_be_isolated = weights[is_member].sum() > 1 - _TOLERANCE
        if may_be_isolated and np.linalg.norm(basis[:, is_member], 2) > 1 - _TOLERANCE:
            isolated.update(indexes[is_member].tolist())
    return isolated


class RetryRule:
    """The policy and the roster are those of the run, even if the authority has changed them."""

    def __init__(
        self,
        context: "RunContext | StateView",
        sums: KnownSums,
        possible_sets: Iterable[bytes] = (),
    ) -> None:
        self._sites, policy = context.roster.sites, context.policy
        self.min_organizations = organization_count = policy.min_organizations
        self.is_full = sums.is_full
        self.revealed_sets = [frozenset(unpack_indexes(item)) for item in sums.revealed_sets]
        trailer_sets = [frozenset(unpack_indexes(item)) for item in sums.trailer_sets]
        self.known_sets = self.revealed_sets + trailer_sets

        def list_differences(
            site_count: int, count_organizations: Callable[[Set[int]], int]
        ) -> list[MinDifference]:
            return [
                MinDifference(item, site_count, organization_count) for item in self.revealed_sets
            ] + [
                MinDifference(item, MIN_DIFFERENT_SITES, count_organizations(item))
                for item in trailer_sets
            ]

        self.required_differences = list_differences(
            MIN_DIFFERENT_SITES, self._count_trailer_organizations
        )
        site_count = _get_preferred_site_count(policy.sample_size)
        self.preferred_differences = list_differences(site_count, lambda _: organization_count)
        self.possible_differences = [
            MinDifference(frozenset(unpack_indexes(item)), MIN_DIFFERENT_SITES, organization_count)
            for item in possible_sets
        ]
        """They forbid no set. The leader meets as many as it can, the first ones first."""

    def _count_trailer_organizations(self, known_set: Set[int]) -> int:
        """Return `min_organizations`, unless fewer can lose a site while that many remain."""
        site_counts = list(Counter(map(self.get_organization, known_set)).values())
        spare_count = max(0, len(site_counts) - self.min_organizations)
        count = len(site_counts) - max(0, site_counts.count(1) - spare_count)
        return min(self.min_organizations, max(count, _MIN_TRAILER_ORGANIZATIONS))

    def get_organization(self, index: int) -> str:
        """After a restore of the authority, a known set can hold an index beyond the roster."""
        return self._sites[index].organization if index < len(self._sites) else _UNKNOWN_NAME

    def get_organizations(self, indexes: Iterable[int]) -> set[str]:
        return set(map(self.get_organization, indexes)) - {_UNKNOWN_NAME}

    def compute_shortfall(self, minimum: MinDifference, survivors: Set[int]) -> int:
        """Return at least how many more sites must differ."""
        if not (difference := minimum.known_set ^ survivors):
            return 0
        return max(
            0,
            minimum.site_count - len(difference),
            minimum.organization_count - len(self.get_organizations(difference)),
        )

    def list_close_flags(self, survivors: Set[int]) -> list[bool]:
        """Return for each possible set whether `survivors` differs from it by too few sites."""
        return [
            0 < len(item.known_set ^ survivors) < item.site_count
            for item in self.possible_differences
        ]

    def list_exposed_sites(self, survivors: Set[int]) -> list[str]:
        """Return the site IDs that the sum over `survivors` would newly expose."""
        return [
            self._sites[index].site_id if index < len(self._sites) else _UNKNOWN_NAME
            for index in sorted(self._find_exposed_sites(survivors))
        ]

    def is_permitted(self, survivors: Set[int]) -> bool:
        if self.is_full and survivors not in self.revealed_sets:
            return False
        return not self._find_exposed_sites(survivors)

    def _find_exposed_sites(self, survivors: Set[int]) -> Set[int]:
        # A revealed set may be inferred from another base, so an equal one can give a new sum.
        is_revealed = survivors in self.revealed_sets
        for minimum in self.required_differences:
            applies = not is_revealed or minimum.known_set in self.revealed_sets
            if applies and self.compute_shortfall(minimum, survivors):
                return minimum.known_set ^ survivors
        if is_revealed:
            return set()
        sites_by_organization: dict[str, set[int]] = defaultdict(set)
        if self.min_organizations > 1:
            for index in set(survivors).union(*self.known_sets):
                sites_by_organization[self.get_organization(index)].add(index)
        unknown_sites = sites_by_organization.pop(_UNKNOWN_NAME, set())
        groups = [sites | unknown_sites for sites in sites_by_organization.values()]
        exposed = set[int]()
        for site_sets in (self.revealed_sets, self.known_sets):
            if len(site_sets) > 1:
                already_exposed = _find_isolated_sites(site_sets, groups)
                exposed |= _find_isolated_sites([*site_sets, survivors], groups) - already_exposed
        return exposed


def merge_inferred_sums(
    context: "RunContext | StateView", sums: KnownSums, inferred: KnownSums
) -> KnownSums:
    """Return `sums` with those of `inferred`, whose models may differ from the base after all.

    The rule checks a set that equals a revealed one only against the other revealed sets. An
    inferred set therefore counts only as a trailer if the rule would refuse it as a new one.
    """
    if not inferred:
        return sums
    trailers = KnownSums((), KnownSums().merge_sums(inferred).trailer_sets)
    rule = RetryRule(context, sums.merge_sums(trailers))
    revealed_sets = [
        item for item in inferred.revealed_sets if rule.is_permitted(set(unpack_indexes(item)))
    ]
    return sums.merge_sums(
        KnownSums(tuple(revealed_sets), inferred.revealed_sets + inferred.trailer_sets)
    )
