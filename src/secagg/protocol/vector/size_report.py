"""The size report, and the outlier limits that follow from the sum of all reports.

A report has one counter for each bin of each size, which is 1 for the bin that holds the site's
size. Its sum is therefore one anonymous histogram for each size. An *idle* site, which has trained
nothing, puts its sample count into a histogram of its own, so that the limits can omit such sites.
"""

import bisect
import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from secagg.errors import ProtocolError
from secagg.protocol.membership import Policy
from secagg.protocol.sharing.field import Elements
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.outliers import Limits, Size, get_admitted_size, measure_sizes
from secagg.protocol.vector.update import MAX_SAMPLE_COUNT, Update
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
_IDLE_OFFSET = sum(len(bins.edges) for bins in _BINS_BY_SIZE.values())
_COUNTER_COUNT = _IDLE_OFFSET + len(COUNT_BINS.edges)
_MIN_ACTIVE_COUNT = 2
"""With fewer sites that have trained, no norm has a typical value."""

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
    # A site without records may still advance a counter.
    has_floats = any(tensor.size and not tensor.is_integer for tensor in base.tensors)
    is_idle = sizes[Size.FLOAT_NORM if has_floats else Size.INTEGER_NORM] == 0
    offset = 0
    for size, bins in _BINS_BY_SIZE.items():
        start = _IDLE_OFFSET if is_idle and size is Size.SAMPLE_COUNT else offset
        element, lane = divmod(start + bisect.bisect_left(bins.edges, sizes[size]), len(shifts))
        report[element] += 1 << shifts[lane]
        offset += len(bins.edges)
    return report


def summarize_sizes(
    total: Elements, reporter_count: int, policy: Policy, min_limits: Limits | None = None
) -> SizeSummary:
    """Derive the limits from `total`, the sum of `reporter_count` size reports.

    No limit is below that of `min_limits`, in which a missing one is infinite as usual.
    """
    histograms, active_counts = _decode_histograms(total, reporter_count, policy.sample_size)
    idle_count = reporter_count - _count_sites(active_counts)

    def derive_limit(size: Size, histogram: Histogram) -> float:
        site_count, bins = _count_sites(histogram), _BINS_BY_SIZE[size]
        rank = _get_typical_rank(site_count, policy.sample_size - (reporter_count - site_count))
        return bins.limit_ratio * bins.edges[_find_bin(histogram, rank)]

    active_count = reporter_count - idle_count
    count_limit = derive_limit(Size.SAMPLE_COUNT, histograms[Size.SAMPLE_COUNT])
    # Every site can read the limits, so none may follow from fewer sites than a version does.
    if active_count >= policy.min_changed_sites:
        # An idle site may state a count of 1, or that of its old records. Neither excludes others.
        count_limit = max(count_limit, derive_limit(Size.SAMPLE_COUNT, active_counts))
    is_count_unknown = 0 < active_count < policy.min_changed_sites and idle_count > 0
    limits = {Size.SAMPLE_COUNT: float(MAX_SAMPLE_COUNT) if is_count_unknown else count_limit}
    for size in list(_BINS_BY_SIZE)[1:]:
        histogram = histograms[size]
        if active_count >= max(_MIN_ACTIVE_COUNT, policy.min_changed_sites):
            histogram = _omit_smallest(histogram, idle_count)
        # A size that most sites lack has no scale of its own. Counters grow with the records.
        limits[size] = derive_limit(size, histogram) or count_limit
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
    histograms, _ = _decode_histograms(total, reporter_count, policy.sample_size)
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
) -> tuple[dict[Size, Histogram], Histogram]:
    """Return the histograms of all reporters, and that of the counts without the idle sites."""
    if len(total) != (length := get_size_report_length(sample_size)):
        raise ProtocolError(f"size sum has {len(total)} elements, expected {length}")
    lanes = total[:, None] >> _get_counter_shifts(sample_size) & (1 << sample_size.bit_length()) - 1
    all_counters = lanes.ravel()
    active_counts = _create_histogram(all_counters[: len(COUNT_BINS.edges)].tolist())
    all_counters[: len(COUNT_BINS.edges)] += all_counters[_IDLE_OFFSET:_COUNTER_COUNT]
    counters = iter(all_counters.tolist())
    histograms = {}
    for size, bins in _BINS_BY_SIZE.items():
        counts = list(itertools.islice(counters, len(bins.edges)))
        if not sum(counts) == reporter_count > 0:
            raise ProtocolError(
                f"the histogram of {size} holds {sum(counts)} sites, "
                f"expected reporter_count={reporter_count}"
            )
        histograms[size] = _create_histogram(counts)
    return histograms, active_counts


def _create_histogram(counts: Sequence[int]) -> Histogram:
    return tuple((index, count) for index, count in enumerate(counts) if count)


def _count_sites(histogram: Histogram) -> int:
    return sum(count for _, count in histogram)


def _omit_smallest(histogram: Histogram, omitted_count: int) -> Histogram:
    """An idle site's floating-point norms are 0, and its counters advance least."""
    totals = itertools.accumulate(count for _, count in histogram)
    return tuple(
        (index, min(count, total - omitted_count))
        for (index, count), total in zip(histogram, totals, strict=True)
        if total > omitted_count
    )


def _get_typical_rank(reporter_count: int, sample_size: int) -> int:
    """Return the rank of the lower median, or a lower one if a buggy third could be the median.

    That takes absent sites beyond the default `min_survivors`. No single site sets the limits.
    """
    return min(math.ceil(reporter_count / 2), max(2, reporter_count - sample_size // 3))


def _find_bin(histogram: Histogram, rank: int) -> int:
    """Return the index of the bin that holds the size of `rank`. The smallest has rank 1."""
    totals = list(itertools.accumulate(count for _, count in histogram))
    return histogram[bisect.bisect_left(totals, rank)][0]
