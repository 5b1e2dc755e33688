"""Whether sums over several survivor sets isolate sites. It shares no code with the retry rule."""

import itertools
from collections import defaultdict
from collections.abc import Collection, Sequence

import numpy as np


def can_isolate_sites(site_sets: Sequence[frozenset[int]]) -> bool:
    """Whether a nonzero linear combination of the sums holds only one or two sites.

    It does exactly if the rank of the sets' indicator matrix falls without those sites' columns.
    """
    sites_by_column: dict[tuple[bool, ...], list[int]] = defaultdict(list)
    for site in frozenset[int]().union(*site_sets):
        sites_by_column[tuple(site in item for item in site_sets)].append(site)

    def compute_rank(removed: Collection[int]) -> int:
        columns = [key for key, sites in sites_by_column.items() if set(sites).difference(removed)]
        return int(np.linalg.matrix_rank(np.array(columns, dtype=np.float64))) if columns else 0

    rare_sites = [site for sites in sites_by_column.values() if len(sites) <= 2 for site in sites]
    rank = compute_rank(())
    pairs = itertools.combinations_with_replacement(rare_sites, 2)
    return any(compute_rank(pair) < rank for pair in pairs)
