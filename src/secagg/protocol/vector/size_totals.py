"""The sums of one size over a run's survivors, and the typical size that they give."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

ROOT_DEGREE = 8
ROOT_POWERS = (2, 3, 4)
"""With the sum of the roots, the sums of these powers determine two clusters of sizes."""
MAX_CLUSTER_FRACTION = 0.36
"""A third of the sample, plus the fit's error. By default a run needs any larger cluster."""
_MIN_CLUSTER_ROOT_RATIO = 2.0
_MAX_CLUSTER_LIMIT_FACTOR = 32.0
"""Under a higher limit, the limit flags would be too coarse to clear a healthy cluster."""
_MIN_SKEWED_MEAN_RATIO = 4.0
_MIN_RELATIVE_VARIANCE = 2.0**-20
"""Below this, the rounding errors of the sums could determine the clusters."""


def compute_root(value: float) -> float:
    """Return the root of `ROOT_DEGREE`. IEEE 754 fixes every bit of `sqrt`, but not of `pow`."""
    return math.sqrt(math.sqrt(math.sqrt(value)))


def compute_power(root: float, exponent: int = ROOT_DEGREE) -> float:
    return math.prod([root] * exponent)  # Unlike `pow`, this overflows to infinity.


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

    @property
    def is_skewed(self) -> bool:
        """Whether a minority of sites may have raised the typical size several times."""
        if not self.site_count:
            return False
        typical_size = compute_power(self.root_sum / self.site_count)
        if self.linear_sum:
            return self.linear_sum > _MIN_SKEWED_MEAN_RATIO * self.site_count * typical_size
        # A calibration has no linear sum. This is a lower bound of the largest size.
        return bool(self.power_sums) and (
            self.upper_cluster is not None
            or self.power_sums[-1] / self.power_sums[-2]
            > _MIN_CLUSTER_ROOT_RATIO * compute_root(typical_size)
        )

    @cached_property
    def upper_cluster(self) -> UpperCluster | None:
        """The higher node of the two-point Gaussian quadrature of the roots, if it is a minority.

        Each root is weighted by itself, so that sites with tiny sizes do not take one of the nodes.
        """
        if not (self.power_sums and self.root_sum):
            return None
        mean, second_moment, third_moment = (item / self.root_sum for item in self.power_sums)
        variance = second_moment / compute_power(mean, 2) - 1
        if variance < _MIN_RELATIVE_VARIANCE:
            return None
        offset = (third_moment / compute_power(mean, 3) - 3 * variance - 1) / (2 * variance)
        radius = math.sqrt(offset * offset + variance)
        low_root, high_root = mean * (1 + offset - radius), mean * (1 + offset + radius)
        high_root_sum = self.root_sum * (radius - offset) / (2 * radius)
        high_count = high_root_sum / high_root
        if (
            high_root < _MIN_CLUSTER_ROOT_RATIO * low_root
            or high_count > self.max_cluster_fraction * self.site_count
        ):
            return None
        other_root = (self.root_sum - high_root_sum) / (self.site_count - high_count)
        return UpperCluster(compute_power(high_root), compute_power(other_root))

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
        included_limit = min(limit, self.get_untrimmed_limit(ratio, is_included=True))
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
