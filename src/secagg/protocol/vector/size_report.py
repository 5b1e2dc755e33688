"""The size report, and the outlier limits that follow from the sum of all reports.

A report has one counter for each bin of each size, which is 1 for the bin that holds the site's
size. Its sum is therefore one anonymous histogram for each size.
"""

import bisect
import itertools
import math
from dataclasses import dataclass

import numpy as np

from secagg.errors import ProtocolError
from secagg.protocol.membership import Policy
from secagg.protocol.sharing.field import Elements
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.outliers import Limits, Size, get_admitted_size, measure_sizes
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import Document

_COUNTER_BITS_PER_ELEMENT = 30
_MIN_RMS_CHANGE_LIMIT = 1.0
"""Weight decay gives most sites a tiny smallest change, but not a site that trains every head."""


@dataclass(frozen=True)
class Bins:
    """Bin j holds the sizes above `edges[j - 1]`, up to `edges[j]`."""

    edges: tuple[float, ...]
    limit_ratio: float
    """Times the ratio of adjacent edges, it is at most 10,000."""


def _list_half_powers(count: int) -> list[float]:
    return [math.ldexp(math.sqrt(1 + index % 2), index // 2) for index in range(count)]


COUNT_BINS = Bins(tuple(_list_half_powers(97)), 7000)
INTEGER_BINS = Bins((0.0, *_list_half_powers(161), math.inf), 7000)
FLOAT_BINS = Bins((0.0, *(math.ldexp(1, 2 * index) for index in range(-80, 81)), math.inf), 2500)
_BINS_BY_SIZE = {
    Size.SAMPLE_COUNT: COUNT_BINS,
    Size.INTEGER_NORM: INTEGER_BINS,
    Size.LARGE_INTEGER_NORM: INTEGER_BINS,
    Size.FLOAT_NORM: FLOAT_BINS,
    Size.LARGE_FLOAT_NORM: FLOAT_BINS,
    Size.SMALLEST_RMS_CHANGE: FLOAT_BINS,
}
_COUNTER_COUNT = sum(len(bins.edges) for bins in _BINS_BY_SIZE.values())

Histogram = tuple[tuple[int, int], ...]
"""The index and the site count of each occupied bin, in ascending order."""


class SizeSummary(Document, frozen=True, kw_only=True):
    """What an attempt keeps of its size sum."""

    limits: Limits
    may_have_outliers: bool
    """If False, the histograms prove that every reporter is within `limits`."""
    count_histogram: Histogram
    norm_histogram: Histogram
    """Of the norm without small vectors. Both omit the bins that lie wholly above the limit."""


def _get_counter_shifts(sample_size: int) -> Elements:
    """Several counters share one field element, each with room for the sum of all sites."""
    width = sample_size.bit_length()
    return np.arange(_COUNTER_BITS_PER_ELEMENT // width, dtype=np.int64) * width


def get_size_report_length(sample_size: int) -> int:
    return math.ceil(_COUNTER_COUNT / len(_get_counter_shifts(sample_size)))


def create_size_report(base: Model, update: Update, sample_size: int) -> Elements:
    sizes, shifts = measure_sizes(base.tensors, update), _get_counter_shifts(sample_size)
    report = np.zeros(get_size_report_length(sample_size), dtype=np.int64)
    offset = 0
    for size, bins in _BINS_BY_SIZE.items():
        element, lane = divmod(offset + bisect.bisect_left(bins.edges, sizes[size]), len(shifts))
        report[element] += 1 << shifts[lane]
        offset += len(bins.edges)
    return report


def summarize_sizes(
    total: Elements, reporter_count: int, policy: Policy, min_limits: Limits | None = None
) -> SizeSummary:
    """Derive the limits from `total`, the sum of `reporter_count` size reports.

    No limit is below that of `min_limits`, in which a missing one is infinite as usual.
    """
    histograms = _decode_histograms(total, reporter_count, policy.sample_size)
    limits: dict[Size, float] = {}
    rank = _get_typical_rank(reporter_count, policy.sample_size)
    for size, bins in _BINS_BY_SIZE.items():
        limit = bins.limit_ratio * bins.edges[_find_bin(histograms[size], rank)]
        # A size that most sites lack has no scale of its own. Counters grow with the records.
        limits[size] = limit or limits[Size.SAMPLE_COUNT]
    limits[Size.SMALLEST_RMS_CHANGE] = max(limits[Size.SMALLEST_RMS_CHANGE], _MIN_RMS_CHANGE_LIMIT)
    limits = {size: max(limit, get_admitted_size(size, policy)) for size, limit in limits.items()}
    if min_limits is not None:
        limits = {size: max(item, min_limits.get(size, math.inf)) for size, item in limits.items()}

    def omit_outlier_bins(size: Size) -> Histogram:
        last_index = bisect.bisect_left(_BINS_BY_SIZE[size].edges, limits[size])
        return tuple(item for item in histograms[size] if item[0] <= last_index)

    return SizeSummary(
        limits={size: float(limit) for size, limit in limits.items() if limit < math.inf},
        may_have_outliers=any(
            bins.edges[histograms[size][-1][0]] > limits[size]
            for size, bins in _BINS_BY_SIZE.items()
        ),
        count_histogram=omit_outlier_bins(Size.SAMPLE_COUNT),
        norm_histogram=omit_outlier_bins(Size.LARGE_FLOAT_NORM),
    )


def find_disputed_size(
    total: Elements, reporter_count: int, policy: Policy, limits: Limits, other_limits: Limits
) -> Size | None:
    """Return a size in which some reporter may exceed one of the two limits, but not the other.

    None proves that both lists leave out the same reporters.
    """
    histograms = _decode_histograms(total, reporter_count, policy.sample_size)
    for size, bins in _BINS_BY_SIZE.items():
        low, high = sorted(
            max(item.get(size, math.inf), get_admitted_size(size, policy))
            for item in (limits, other_limits)
        )
        edges = (-math.inf, *bins.edges)
        if any(max(edges[item], low) < min(edges[item + 1], high) for item, _ in histograms[size]):
            return size
    return None


def list_upper_edges(histogram: Histogram, bins: Bins) -> list[float]:
    """Return an upper bound of each site's size, in ascending order."""
    return [bins.edges[index] for index, site_count in histogram for _ in range(site_count)]


def _decode_histograms(
    total: Elements, reporter_count: int, sample_size: int
) -> dict[Size, Histogram]:
    if len(total) != (length := get_size_report_length(sample_size)):
        raise ProtocolError(f"size sum has {len(total)} elements, expected {length}")
    lanes = total[:, None] >> _get_counter_shifts(sample_size) & (1 << sample_size.bit_length()) - 1
    counters = iter(lanes.ravel().tolist())
    histograms = {}
    for size, bins in _BINS_BY_SIZE.items():
        counts = list(itertools.islice(counters, len(bins.edges)))
        if not sum(counts) == reporter_count > 0:
            raise ProtocolError(
                f"the histogram of {size} holds {sum(counts)} sites, "
                f"expected reporter_count={reporter_count}"
            )
        histograms[size] = tuple((index, count) for index, count in enumerate(counts) if count)
    return histograms


def _get_typical_rank(reporter_count: int, sample_size: int) -> int:
    """Return the rank of the lower median, or a lower one if a buggy third could be the median.

    That takes absent sites beyond the default `min_survivors`. No single site sets the limits.
    """
    return min(math.ceil(reporter_count / 2), max(2, reporter_count - sample_size // 3))


def _find_bin(histogram: Histogram, rank: int) -> int:
    """Return the index of the bin that holds the size of `rank`. The smallest has rank 1."""
    totals = list(itertools.accumulate(count for _, count in histogram))
    return histogram[bisect.bisect_left(totals, rank)][0]
