"""The retry rule, and the choice of a survivor set that it permits.

Two sums on one base version expose the sites that are in only one of them. A survivor set must
therefore equal each revealed set, or differ from it by `min_organizations` organizations, and no
combination of the sums may give a single site.

Who survives is known only at the end of the upload phase, and a committed upload cannot leave the
sum. A retry therefore defers a few uploads, and decides last which of them to add.
Sites are identified by roster index.
"""

import random
from collections import Counter
from collections.abc import Callable, Iterable, Sequence, Set

import numpy as np

from secagg.protocol.rounds.view import StateView
from secagg.protocol.wire import unpack_indexes


def _find_isolated_sites(site_sets: Sequence[Set[int]]) -> set[int]:
    """Return the sites whose update is a linear combination of the sums over `site_sets`."""
    indexes = sorted(set[int]().union(*site_sets))
    matrix = np.array([np.isin(indexes, list(sites)) for sites in site_sets], dtype=np.float64)
    # The diagonal of the projection onto the rows is 1 exactly for a unit vector in their span.
    diagonal = (matrix * np.linalg.pinv(matrix, 1e-9).T).sum(axis=0)
    return {index for index, value in zip(indexes, diagonal, strict=True) if value > 1 - 1e-9}


class RetryRule:
    def __init__(self, view: StateView) -> None:
        self._sites, self._min_organizations = view.roster.sites, view.policy.min_organizations
        self._revealed_sets = [frozenset(unpack_indexes(item)) for item in view.state.revealed_sets]

    def _get_organizations(self, indexes: Iterable[int]) -> set[str]:
        return {self._sites[index].organization for index in indexes}

    def _find_conflicting_set(self, survivors: Set[int]) -> frozenset[int] | None:
        for revealed in self._revealed_sets:
            if 0 < len(self._get_organizations(revealed ^ survivors)) < self._min_organizations:
                return revealed
        return None

    def list_exposed_sites(self, survivors: Set[int]) -> list[str]:
        """Return the site IDs that the revealed sums would isolate; none for a permitted set."""
        if (revealed := self._find_conflicting_set(survivors)) is not None:
            exposed = set(revealed ^ survivors)
        elif self._min_organizations > 1 and len(self._revealed_sets) > 1:
            exposed = _find_isolated_sites([*self._revealed_sets, survivors])
            exposed -= _find_isolated_sites(self._revealed_sets)
        else:
            return []
        return [self._sites[index].site_id for index in sorted(exposed)]

    def select_deferred_sites(self, participants: Set[int], generator: random.Random) -> set[int]:
        """Return sites without which every subset of `participants` is permitted."""
        candidates = sorted(participants)
        generator.shuffle(candidates)
        # Leaving out an organization's only site would count against `min_organizations`.
        site_counts = Counter(self._sites[index].organization for index in candidates)
        candidates.sort(key=lambda index: site_counts[self._sites[index].organization] == 1)
        deferred: set[int] = set()
        for revealed in self._revealed_sets:
            if len(self._get_organizations(revealed - participants)) >= self._min_organizations:
                continue
            deferred |= participants - revealed  # So that `revealed` itself stays possible.
            missing = self._get_organizations(revealed - (participants - deferred))
            for index in candidates:
                organization = self._sites[index].organization
                is_useful = index in revealed and organization not in missing
                if is_useful and len(missing) < self._min_organizations:
                    missing.add(organization)
                    deferred.add(index)
        return deferred

    def select_survivors(
        self, committed: Set[int], deferred: Set[int], is_admissible: Callable[[Set[int]], bool]
    ) -> Set[int] | None:
        """Return the largest permitted set of all `committed` and some `deferred` sites."""
        available = committed | deferred
        candidates: list[Set[int]] = [
            revealed for revealed in self._revealed_sets if committed <= revealed <= available
        ]
        candidates.append(self._remove_until_permitted(available, deferred))
        permitted = (
            survivors
            for survivors in candidates
            if is_admissible(survivors) and not self.list_exposed_sites(survivors)
        )
        return max(permitted, key=len, default=None)

    def _remove_until_permitted(self, survivors: Set[int], removable: Set[int]) -> Set[int]:
        while (revealed := self._find_conflicting_set(survivors)) is not None:
            differing = self._get_organizations(revealed ^ survivors)
            useful = [
                index
                for index in removable & revealed & survivors
                if self._sites[index].organization not in differing
            ]
            if not useful:
                break
            site_counts = Counter(self._sites[index].organization for index in survivors)
            index = max(
                sorted(useful), key=lambda item: site_counts[self._sites[item].organization]
            )
            survivors = survivors - {index}
        return survivors
