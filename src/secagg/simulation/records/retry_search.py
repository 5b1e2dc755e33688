"""A search for a survivor set that the retry rule permits. It shares no code with the leader.

A set that it returns is permitted. It tries a bounded number, so it can miss one.
"""

import itertools
import math
import random
from collections.abc import Callable, Iterator, Sequence

import numpy as np

SiteSet = frozenset[int]

_MAX_CANDIDATES_PER_SIZE = 300


def find_permitted_set(
    available: SiteSet,
    revealed_sets: Sequence[SiteSet],
    organizations: Sequence[int],
    min_organizations: int,
    is_admissible: Callable[[SiteSet], bool],
) -> SiteSet | None:
    """`organizations` has one entry for each site of the roster."""
    candidates = itertools.chain(
        (revealed for revealed in revealed_sets if revealed <= available),
        _iterate_subsets(available, min_organizations * len(revealed_sets)),
    )
    for candidate in candidates:
        counts = [len({organizations[site] for site in candidate ^ item}) for item in revealed_sets]
        if (
            all(count == 0 or count >= min_organizations for count in counts)
            and is_admissible(candidate)
            and not (min_organizations > 1 and _can_isolate_site([*revealed_sets, candidate]))
        ):
            return candidate
    return None


def _iterate_subsets(sites: SiteSet, max_removed_count: int) -> Iterator[SiteSet]:
    generator, ordered = random.Random(0), sorted(sites)
    for count in range(min(max_removed_count, len(sites)) + 1):
        if math.comb(len(sites), count) <= _MAX_CANDIDATES_PER_SIZE:
            yield from map(sites.difference, itertools.combinations(ordered, count))
        else:
            for _ in range(_MAX_CANDIDATES_PER_SIZE):
                yield sites.difference(generator.sample(ordered, count))


def _can_isolate_site(site_sets: Sequence[SiteSet]) -> bool:
    """A combination of the sums gives one site exactly if the rank falls without its column."""
    sites = sorted(frozenset[int]().union(*site_sets))
    matrix = np.array([[site in item for site in sites] for item in site_sets], dtype=np.float64)
    columns, counts = np.unique(matrix, axis=1, return_counts=True)
    rank = np.linalg.matrix_rank(columns)
    return any(
        np.linalg.matrix_rank(np.delete(columns, index, axis=1)) < rank
        for index in np.flatnonzero(counts == 1)
    )
