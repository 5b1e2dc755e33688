"""How much of the bound sum may vanish before the upload without a missed floor.

The floor is relative to the survivors' updates, but the plan precedes the dropouts. These margins
only make an abort rare: the decoder checks the floor in any case.

The share covers the loss of the `_GUARDED_SITE_COUNT` largest sites and a quarter of the remaining
weight, or of a third of the weight if that is more, but no more than `min_survivors` permits. The
norm margin covers the fall of the mean norm without as many of the largest updates, and the
variation of single tensors. It never adds a second word.
"""

import math
from collections.abc import Sequence

from secagg.protocol.vector.size_report import (
    COUNT_BINS,
    FLOAT_BINS,
    SizeSummary,
    list_upper_edges,
)

_GUARDED_SITE_COUNT = 8
_KEPT_WEIGHT_FRACTION = 3 / 4
_MAX_LARGE_SAMPLE_SHARE = 2 / 3
"""Equal sites may lose the third of the sample that the default `min_survivors` spares."""
_NORM_VARIATION_SITE_COUNT = 16
_MAX_NORM_MARGIN = 2.0**12


def compute_weight_share(sizes: SizeSummary, site_count: int, min_survivors: int) -> float:
    """Return the share of the total sample count for which the plan must meet the floor.

    It covers the loss of any 8 sites and of a quarter of the remaining weight.
    """
    edges = list_upper_edges(sizes.count_histogram, COUNT_BINS)

    def get_min_share(lost_count: int) -> float:
        kept_weight = sum(_list_kept_edges(edges, site_count, lost_count)) / math.sqrt(2)
        return kept_weight / (kept_weight + sum(edges[len(edges) - lost_count :]))

    spare_count = max(0, site_count - min_survivors)
    share = _KEPT_WEIGHT_FRACTION * get_min_share(min(spare_count, _GUARDED_SITE_COUNT))
    return max(get_min_share(spare_count), min(share, _MAX_LARGE_SAMPLE_SHARE))


def compute_norm_margin(sizes: SizeSummary, site_count: int, min_survivors: int) -> float:
    """Return the factor by which the mean update may fall if the largest updates vanish.

    The histogram shows whole norms. Single tensors vary more, which only a large sample evens out.
    """
    lost_count = min(site_count - min_survivors, _GUARDED_SITE_COUNT)
    if lost_count <= 0:
        return 1.0
    edges = list_upper_edges(sizes.norm_histogram, FLOAT_BINS)
    skew = _divide_means(edges, _list_kept_edges(edges, site_count, lost_count))
    return min(skew * (1 + (_NORM_VARIATION_SITE_COUNT / site_count) ** 2), _MAX_NORM_MARGIN)


def _list_kept_edges(edges: Sequence[float], site_count: int, lost_count: int) -> Sequence[float]:
    """An early plan uses the histograms of an earlier attempt, which may hold fewer sites."""
    return edges[: max(1, min(site_count, len(edges)) - lost_count)]


def _divide_means(values: Sequence[float], smallest_values: Sequence[float]) -> float:
    if values[0] == values[-1]:
        return 1.0
    if not 0 < smallest_values[-1] < math.inf:
        return math.inf
    return sum(values) / sum(smallest_values) * len(smallest_values) / len(values)
