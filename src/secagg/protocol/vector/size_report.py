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
from secagg.protocol.vector.outliers import (
    NO_LIMITS,
    Limits,
    Size,
    count_irregular_vectors,
    get_admitted_size,
    measure_sizes,
)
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
VECTOR_COUNT_BINS = Bins((*map(float, range(9)), math.inf), 1)
_BINS_BY_SIZE = {
    Size.SAMPLE_COUNT: COUNT_BINS,
    Size.INTEGER_NORM: INTEGER_BINS,
    Size.LARGE_INTEGER_NORM: INTEGER_BINS,
    Size.FLOAT_NORM: FLOAT_BINS,
    Size.LARGE_FLOAT_NORM: FLOAT_BINS,
    Size.SMALLEST_RMS_CHANGE: FLOAT_BINS,
    Size.DIVERGED_VECTOR_COUNT: VECTOR_COUNT_BINS,
}
_NORM_SIZES = tuple(_BINS_BY_SIZE)[1:-1]
_IDLE_OFFSET = sum(len(bins.edges) for bins in _BINS_BY_SIZE.values())
_IRREGULAR_OFFSET = _IDLE_OFFSET + len(COUNT_BINS.edges)
_COUNTER_COUNT = _IRREGULAR_OFFSET + len(VECTOR_COUNT_BINS.edges)
_MIN_ACTIVE_COUNT = 2
"""With fewer sites that have trained, no norm has a typical value."""
_MAX_TYPICAL_FALL = 16
"""If the sites within the previous limit imply one this much lower, they did not set that limit."""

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


def create_size_report(
    base: Model, update: Update, sample_size: int, admitted_norm: float = 0.0
) -> Elements:
    sizes, shifts = measure_sizes(base, update, admitted_norm), _get_counter_shifts(sample_size)
    report = np.zeros(get_size_report_length(sample_size), dtype=np.int64)
    # A site without records may still advance a counter.
    has_floats = any(tensor.size and not tensor.is_integer for tensor in base.tensors)
    is_idle = sizes[Size.FLOAT_NORM if has_floats else Size.INTEGER_NORM] == 0

    def set_counter(start: int, bins: Bins, value: float) -> None:
        element, lane = divmod(start + bisect.bisect_left(bins.edges, value), len(shifts))
        report[element] += 1 << shifts[lane]

    offset = 0
    for size, bins in _BINS_BY_SIZE.items():
        start = _IDLE_OFFSET if is_idle and size is Size.SAMPLE_COUNT else offset
        set_counter(start, bins, sizes[size])
        offset += len(bins.edges)
    irregular_count = 0 if is_idle else count_irregular_vectors(base, update)
    set_counter(_IRREGULAR_OFFSET, VECTOR_COUNT_BINS, irregular_count)
    return report


def summarize_sizes(
    total: Elements,
    reporter_count: int,
    policy: Policy,
    min_limits: Limits | None = None,
    previous_limits: Limits = NO_LIMITS,
) -> SizeSummary:
    """Derive the limits from `total`, the sum of `reporter_count` size reports.

    No limit is below that of `min_limits`, in which a missing one is infinite as usual. A minority
    that exceeds `previous_limits`, those of the latest bound sum, does not count toward a median.
    """
    histograms, active_counts, irregular_counts = _decode_histograms(
        total, reporter_count, policy.sample_size
    )
    idle_count = reporter_count - _count_sites(active_counts)

    def derive_limit(size: Size, histogram: Histogram) -> float:
        site_count, bins = _count_sites(histogram), _BINS_BY_SIZE[size]
        sample_size = policy.sample_size - (reporter_count - site_count)
        return min(
            _get_limit(histogram, bins, _get_typical_rank(site_count, sample_size)),
            _derive_trimmed_limit(
                histogram, bins, sample_size, previous_limits.get(size, math.inf)
            ),
        )

    active_count = reporter_count - idle_count
    count_limit = derive_limit(Size.SAMPLE_COUNT, histograms[Size.SAMPLE_COUNT])
    # Every site can read the limits, so none may follow from fewer sites than a version does.
    if active_count >= policy.min_changed_sites:
        # An idle site may state a count of 1, or that of its old records. Neither excludes others.
        count_limit = max(count_limit, derive_limit(Size.SAMPLE_COUNT, active_counts))
    is_count_unknown = 0 < active_count < policy.min_changed_sites and idle_count > 0
    limits = {Size.SAMPLE_COUNT: float(MAX_SAMPLE_COUNT) if is_count_unknown else count_limit}
    has_typical_norms = active_count >= max(_MIN_ACTIVE_COUNT, policy.min_changed_sites)
    for size in _NORM_SIZES:
        histogram = histograms[size]
        if has_typical_norms:
            histogram = _omit_smallest(histogram, idle_count)
        # A size that most sites lack has no scale of its own. Counters grow with the records.
        limits[size] = derive_limit(size, histogram) or count_limit
    limits[Size.SMALLEST_RMS_CHANGE] = max(limits[Size.SMALLEST_RMS_CHANGE], _MIN_RMS_CHANGE_LIMIT)
    limits[Size.DIVERGED_VECTOR_COUNT] = math.inf
    if has_typical_norms:
        rank = idle_count + _get_typical_rank(active_count, policy.sample_size - idle_count)
        limits[Size.DIVERGED_VECTOR_COUNT] = _get_limit(irregular_counts, VECTOR_COUNT_BINS, rank)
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
    histograms, _, _ = _decode_histograms(total, reporter_count, policy.sample_size)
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
) -> tuple[dict[Size, Histogram], Histogram, Histogram]:
    """Return the histograms of the sizes, the active sites' counts and the irregular vectors."""
    if len(total) != (length := get_size_report_length(sample_size)):
        raise ProtocolError(f"size sum has {len(total)} elements, expected {length}")
    lanes = total[:, None] >> _get_counter_shifts(sample_size) & (1 << sample_size.bit_length()) - 1
    all_counters = lanes.ravel()
    active_counts = _create_histogram(all_counters[: len(COUNT_BINS.edges)].tolist())
    all_counters[: len(COUNT_BINS.edges)] += all_counters[_IDLE_OFFSET:_IRREGULAR_OFFSET]
    counters = iter(all_counters.tolist())

    def read_histogram(name: str, counts: Sequence[int]) -> Histogram:
        if not sum(counts) == reporter_count > 0:
            raise ProtocolError(
                f"the histogram of {name} holds {sum(counts)} sites, "
                f"expected reporter_count={reporter_count}"
            )
        return _create_histogram(counts)

    histograms = {
        size: read_histogram(size, list(itertools.islice(counters, len(bins.edges))))
        for size, bins in _BINS_BY_SIZE.items()
    }
    irregular_counts = all_counters[_IRREGULAR_OFFSET:_COUNTER_COUNT].tolist()
    return histograms, active_counts, read_histogram("irregular vectors", irregular_counts)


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


def _derive_trimmed_limit(
    histogram: Histogram, bins: Bins, sample_size: int, previous_limit: float
) -> float:
    """Return the limit from the median of the sites within `previous_limit`, or infinity.

    Sites that diverge shift the median of all sites upward, possibly to a large healthy site, and
    would then set their own limit. Absent sites count as the smallest for the same reason. The
    result excludes at most a third of `sample_size`, and no site within `previous_limit`.
    """
    site_count = _count_sites(histogram)
    # The bin that contains `previous_limit` may also hold sites within it.
    for min_limit in (previous_limit, bins.edges[_find_edge(bins, previous_limit)]):
        kept_count = sum(count for index, count in histogram if bins.edges[index] <= min_limit)
        if kept_count >= _MIN_ACTIVE_COUNT and 0 < site_count - kept_count <= sample_size // 3:
            break
    else:
        return math.inf
    rank = math.ceil((kept_count - (sample_size - site_count)) / 2)
    limit = _get_limit(histogram, bins, max(rank, 1))
    if limit * _MAX_TYPICAL_FALL < previous_limit:
        return math.inf
    # Every site can read the limit, so the smallest site's size may confirm it, but not set it.
    return min_limit if limit <= min_limit else _get_limit(histogram, bins, max(rank, 2))


def _find_edge(bins: Bins, value: float) -> int:
    """Return the index of the bin that holds `value`, or of the last one."""
    return min(bisect.bisect_left(bins.edges, value), len(bins.edges) - 1)


def _get_limit(histogram: Histogram, bins: Bins, rank: int) -> float:
    """Return the limit if the size of `rank` is the typical one. The smallest has rank 1."""
    totals = list(itertools.accumulate(count for _, count in histogram))
    return bins.limit_ratio * bins.edges[histogram[bisect.bisect_left(totals, rank)][0]]
