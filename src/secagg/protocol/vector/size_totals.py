"""The sums of one size over a run's survivors, and the typical size that they give."""

import itertools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

MAX_HEALTHY_RATIO = 7750.0
"""The highest multiple of the typical size that is the limit of any size."""
ROOT_DEGREE = 8
ROOT_POWERS = (2, 3, 4)
"""With the sum of the roots, the sums of these powers determine two clusters of sizes."""
MAX_CLUSTER_FRACTION = 0.36
"""A third of the sample, plus the fit's error. By default a run needs any larger cluster."""
_MIN_CLUSTER_ROOT_RATIO = 2.0
_MAX_CLUSTER_LIMIT_FACTOR = 32.0
"""Under a higher limit, the limit flags would be too coarse to clear a healthy cluster."""
_MIN_TOP_RATIO = 5000.0
"""Three clusters apply only if the highest one has this multiple of the typical size."""
_MAX_TOP_RATIO = 2.0**48
"""Above this, the rounding errors of the sums could determine the lower two of three clusters."""
_MIN_TOP_WEIGHT = 0.9
"""One site, less the fit's error. Noise in `linear_sum` could pass for a fraction of an outlier."""
_MIN_MIDDLE_ROOT_RATIO = 1.8
"""`_MIN_CLUSTER_ROOT_RATIO`, less the error of a fit of three clusters."""
_BISECTION_STEP_COUNT = 24
_MIN_SKEWED_MEAN_RATIO, _MIN_CALIBRATION_MEAN_RATIO = 4.0, 6.0
_MIN_RELATIVE_VARIANCE = 2.0**-20
"""Below this, the rounding errors of the sums could determine the clusters."""


def compute_root(value: float) -> float:
    """Return the root of `ROOT_DEGREE`. IEEE 754 fixes every bit of `sqrt`, but not of `pow`."""
    return math.sqrt(math.sqrt(math.sqrt(value)))


def compute_power(root: float, exponent: int = ROOT_DEGREE) -> float:
    return math.prod([root] * exponent)  # Unlike `pow`, this overflows to infinity.


def _find_boundary(is_above: Callable[[float], bool], low: float, high: float) -> float:
    """Return the smallest value at which the monotonic `is_above` holds, or else `high`."""
    for _ in range(_BISECTION_STEP_COUNT):
        middle = (low + high) / 2
        low, high = (low, middle) if is_above(middle) else (middle, high)
    return high


class _Node(NamedTuple):
    root: float
    weight: float


def _fit_two_nodes(moments: Sequence[float]) -> list[_Node]:
    """Return the Gaussian quadrature for the `moments` of order 0 to 3, ascending, if it exists."""
    if min(moments[:2]) <= 0:
        return []
    mean, second_moment, third_moment = (item / moments[0] for item in moments[1:])
    variance = second_moment / compute_power(mean, 2) - 1
    if variance < _MIN_RELATIVE_VARIANCE:
        return []
    offset = (third_moment / compute_power(mean, 3) - 3 * variance - 1) / (2 * variance)
    radius = math.sqrt(offset * offset + variance)
    high_weight = moments[0] * (radius - offset) / (2 * radius)
    return [
        _Node(mean * (1 + offset - radius), moments[0] - high_weight),
        _Node(mean * (1 + offset + radius), high_weight),
    ]


def _fit_three_nodes(moments: Sequence[float], linear_sum: float) -> list[_Node]:
    """Return the Gauss-Radau quadrature for the `moments` of order 0 to 4 that has `linear_sum`."""

    def list_nodes(top_root: float) -> list[_Node]:
        nodes = _fit_two_nodes([top_root * low - high for low, high in itertools.pairwise(moments)])
        if not nodes or nodes[0].root < 0 or nodes[1].root >= top_root:
            return []
        nodes = [_Node(root, weight / (top_root - root)) for root, weight in nodes]
        return [*nodes, _Node(top_root, moments[0] - nodes[0].weight - nodes[1].weight)]

    def is_too_high(top_root: float) -> bool:
        nodes = list_nodes(top_root)
        return bool(nodes) and (
            sum(weight * compute_power(root) for root, weight in nodes) > linear_sum
            or nodes[-1].weight < _MIN_TOP_WEIGHT
        )

    return list_nodes(
        _find_boundary(is_too_high, moments[1] / moments[0], compute_root(linear_sum))
    )


class UpperCluster(NamedTuple):
    """A minority of the sample whose sizes are at least 256 times those of the others."""

    size: float
    typical_other_size: float


@dataclass(frozen=True, repr=False)
class SizeTotal:
    """Sums of one size over the survivors of a run."""

    site_count: int
    """The sites whose size is not zero."""
    root_sum: float
    linear_sum: float
    """At least the sum of `select_reported_sizes`; zero in a calibration."""
    limit_fraction: float = 1.0
    """No site exceeds this fraction of its limit."""
    power_sums: tuple[float, ...] = ()
    """For each of `ROOT_POWERS`. Empty if the sites did not disclose them."""
    max_cluster_fraction: float = MAX_CLUSTER_FRACTION
    """Of `site_count`. It rises with the share of the sample that is absent."""
    can_request_powers: bool = False
    """Whether this run omitted `power_sums` that another run of its sample size can have."""
    linear_bias: float = 1.0
    """The factor by which `linear_sum` is known to exceed the sum of the roots' eighth powers."""
    omitted_count: int = 0
    """The sites of a calibration that sent no root, because their size exceeds its limit."""

    def impute_omitted_sizes(self, omitted_count: int) -> "SizeTotal":
        """Scale the sums as if `omitted_count` of `site_count` sites were like the others."""
        if not omitted_count:
            return self
        if omitted_count >= self.site_count:
            return SizeTotal(0, 0.0, 0.0, omitted_count=omitted_count)
        factor = self.site_count / (self.site_count - omitted_count)
        return replace(
            self,
            root_sum=factor * self.root_sum,
            power_sums=tuple(factor * item for item in self.power_sums),
            omitted_count=omitted_count,
        )

    @property
    def _typical_size(self) -> float:
        return compute_power(self.root_sum / self.site_count)

    @property
    def _excess_linear_sum(self) -> float:
        return self.linear_sum - _MIN_SKEWED_MEAN_RATIO * self.site_count * self._typical_size

    @property
    def is_skewed(self) -> bool:
        """Whether a minority of sites may have raised the typical size several times."""
        if not self.site_count:
            return False
        if self.linear_sum:
            return self._excess_linear_sum > 0
        if not self.power_sums:
            return False
        # A calibration has no linear sum. These are lower bounds of the largest root and that sum.
        root = self.power_sums[-1] / self.power_sums[-2]
        linear_sum = self.power_sums[-1] * compute_power(root, ROOT_DEGREE - ROOT_POWERS[-1])
        return (
            self.upper_cluster is not None
            or root > _MIN_CLUSTER_ROOT_RATIO * compute_root(self._typical_size)
            or linear_sum > _MIN_CALIBRATION_MEAN_RATIO * self.site_count * self._typical_size
        )

    @property
    def _max_cluster_count(self) -> float:
        """With the omitted sites, a cluster may be half of the sample. Imputation scales it."""
        count = self.max_cluster_fraction * self.site_count
        count = min(count, count * 0.5 / MAX_CLUSTER_FRACTION - self.omitted_count)
        return count * self.site_count / (self.site_count - self.omitted_count)

    @cached_property
    def upper_cluster(self) -> UpperCluster | None:
        """The result of the fit that gives the other sites the lower typical size."""
        if not (self.power_sums and self.root_sum):
            return None
        clusters = self._fit_two_clusters(self._max_cluster_count), self._fit_three_clusters()
        return min(filter(None, clusters), key=lambda item: item.typical_other_size, default=None)

    def fit_included_cluster(self) -> UpperCluster | None:
        """Return a calibration's `upper_cluster`, with no bound on its sum with `omitted_count`."""
        if not self.power_sums:
            return None
        imputation_factor = self.site_count / (self.site_count - self.omitted_count)
        max_count = self.max_cluster_fraction * self.site_count
        return self._fit_two_clusters(imputation_factor * max_count)

    def fit_minority_cluster(self) -> UpperCluster | None:
        """Return a cluster with `_MIN_TOP_RATIO` times the size of over half of the sample."""
        if not self.power_sums or self.omitted_count:
            return None
        if not (nodes := _fit_two_nodes((self.root_sum, *self.power_sums))):
            return None
        low, high = nodes
        if low.root <= 0 or high.root < compute_root(_MIN_TOP_RATIO) * low.root:
            return None
        sample_size = self.site_count * self.max_cluster_fraction / MAX_CLUSTER_FRACTION
        if 2 * round(low.weight / low.root) <= round(sample_size):
            return None
        return UpperCluster(compute_power(high.root), compute_power(low.root))

    def _fit_two_clusters(self, max_count: float) -> UpperCluster | None:
        """Each root is weighted by itself, so that tiny sizes do not take one of the nodes."""
        if not (nodes := _fit_two_nodes((self.root_sum, *self.power_sums))):
            return None
        low, high = nodes
        high_count = high.weight / high.root
        if high.root < _MIN_CLUSTER_ROOT_RATIO * low.root or high_count > max_count:
            return None
        other_root = (self.root_sum - high.weight) / (self.site_count - high_count)
        return UpperCluster(compute_power(high.root), compute_power(other_root))

    def _fit_three_clusters(self) -> UpperCluster | None:
        """Separate outliers from healthy large sites, with which two clusters would merge them."""
        if not (self.linear_sum and self.is_skewed):
            return None
        moments = (self.site_count, self.root_sum, *self.power_sums)
        if not (nodes := _fit_three_nodes(moments, self.linear_sum / self.linear_bias)):
            return None
        low, middle, top = nodes
        max_count = self._max_cluster_count
        if middle.root < _MIN_CLUSTER_ROOT_RATIO * low.root:
            # A fit that splits the small sites between a tiny one and a large one has this ratio.
            max_count = self.site_count / 2
        elif middle.root <= compute_root(MAX_HEALTHY_RATIO) * low.root:
            # Healthy sites stay in the sum, so with them the outliers may be half of the sample.
            max_count *= 0.5 / MAX_CLUSTER_FRACTION
        other_root = low.root
        if (
            middle.root < _MIN_MIDDLE_ROOT_RATIO * low.root
            or middle.weight + top.weight > max_count
        ):
            other_root += (middle.root - low.root) * middle.weight / (low.weight + middle.weight)
        size, other_size = compute_power(top.root), compute_power(other_root)
        is_distinct = _MIN_TOP_RATIO * other_size <= size < _MAX_TOP_RATIO * other_size
        if not is_distinct or top.weight > self._max_cluster_count:
            return None
        return UpperCluster(size, other_size)

    def estimate_other_size(self, min_size: float, max_size: float) -> float:
        """Return the small sites' typical size, if the large ones are between these sizes."""
        count = max(
            math.floor(min(self.linear_sum / min_size, self.site_count)),
            math.ceil(min(self._excess_linear_sum / max_size, self.site_count)),
        )
        count = max(1, min(count, int(self._max_cluster_count), self.site_count // 2))
        root_sum = self.root_sum - count * compute_root(self.linear_sum / count)
        return compute_power(max(0.0, root_sum) / max(1, self.site_count - count))

    def get_min_typical_size(self, noise_factor: float) -> float:
        """Return the lowest typical size that these sums permit without the largest minority.

        `noise_factor` multiplies the sizes in `root_sum`, whose noise would pass for a spread.
        """
        fraction = min(self.max_cluster_fraction, 0.5)
        mean_root = self.root_sum / self.site_count
        if self.power_sums:
            variance = max(0.0, self.power_sums[0] / self.site_count - mean_root * mean_root)
            low_root = mean_root - math.sqrt(variance * fraction / (1 - fraction))
            return noise_factor * compute_power(max(0.0, low_root))
        mean_root *= compute_root(noise_factor)

        def is_within_linear_sum(low_root: float) -> bool:
            high_size = compute_power((mean_root - (1 - fraction) * low_root) / fraction)
            mean_size = fraction * high_size + (1 - fraction) * compute_power(low_root)
            return mean_size * self.site_count <= self.linear_sum

        return compute_power(_find_boundary(is_within_linear_sum, 0.0, mean_root))

    def get_untrimmed_limit(self, ratio: float, *, is_included: bool) -> float:
        """Return the size that is `ratio` times the typical size of all other sites.

        `is_included`: whether these sums already hold the size that is compared with the limit.
        """
        count = self.site_count
        if count <= is_included:
            return math.inf
        root_ratio = compute_root(ratio)
        divisor = count - 1 + root_ratio if is_included else count
        return compute_power(self.root_sum * root_ratio / divisor)

    def get_limit(self, ratio: float, *, is_included: bool) -> float:
        """The same without `upper_cluster`, whose sites would raise each other's limits."""
        if self.upper_cluster:
            return ratio * self.upper_cluster.typical_other_size
        return self.get_untrimmed_limit(ratio, is_included=is_included)

    def get_limits(self, ratio: float, *, may_jump: bool) -> tuple[float, float]:
        """Return the limits of a site that these sums omit, and of one that they hold.

        `may_jump`: whether a healthy `upper_cluster` needs room for a common rise of all sizes.
        """
        limit = self.get_untrimmed_limit(ratio, is_included=False)
        # The largest sites of a calibration with `omitted_count` are not in its sums.
        included_limit = min(
            limit, self.get_untrimmed_limit(ratio, is_included=not self.omitted_count)
        )
        # A sum that large could pass for one outlier. With the higher limit in force,
        # `find_possible_outlier` would refuse the same healthy sizes in every attempt.
        if self.linear_sum > included_limit:
            limit = included_limit
        if self.upper_cluster is None:
            return limit, included_limit
        trimmed_limit = self.get_limit(ratio, is_included=True)
        if not may_jump or self.upper_cluster.size > trimmed_limit:
            return trimmed_limit, trimmed_limit
        max_limit = _MAX_CLUSTER_LIMIT_FACTOR * trimmed_limit
        return min(max(limit, trimmed_limit), max_limit), trimmed_limit
