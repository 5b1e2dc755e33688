"""Limits that keep one site's absurd update or sample count out of the sum.

A site has three sizes. The trailer sums the eighth root of each, whose mean gives a typical size
that one tiny or very large site moves little. The next run's limits are multiples of it, and a
site that exceeds one withdraws. docs/outliers.md derives the constants.
"""

import math
import os
import sys
from collections.abc import Sequence

from secagg.errors import SecaggError
from secagg.protocol.membership import Policy
from secagg.protocol.vector.model import Tensor
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import Document

Sizes = tuple[float, float, float]
SIZE_NAMES = ("sample_count", "update norm", "integer update norm")
NO_LIMITS: Sizes = (math.inf, math.inf, math.inf)

_ROOT_DEGREE = 8
_LIMIT_RATIOS = (7750.0, 2500.0, 7750.0)
"""Counts, and counters that grow with them, may differ 6,000-fold between healthy sites."""
_REFUSED_RATIO = 10_000.0
"""No published version holds a site whose size is this multiple of the others' typical size."""
_NOISE_BITS, _CALIBRATION_NOISE_BITS = 0.25, 0.5
_NOISE_MARGIN_BITS = 0.8
"""Divided by the root of the site count: about four deviations of the typical size's noise."""
_MIN_SITE_COUNT = 3
_RELIABLE_SITE_COUNT = 7
"""The fewest survivors of a sample of 10. With fewer, all ratios grow to absorb the noise."""


class OutlierError(SecaggError):
    """The message names the size and the limit, never the site's own value."""


def _compute_root(value: float) -> float:
    """Return the root of `_ROOT_DEGREE`. IEEE 754 fixes every bit of `sqrt`, but not of `pow`."""
    return math.sqrt(math.sqrt(math.sqrt(value)))


class SizeTotal(Document, frozen=True):
    """Sums of one size over the survivors of a run."""

    site_count: int
    """The sites whose size is not zero."""
    root_sum: float
    linear_sum: float
    """Zero in a calibration."""

    def get_limit(self, ratio: float, *, is_included: bool) -> float:
        """Return the size that is `ratio` times the typical size of the other sites.

        `is_included`: whether these sums already hold the size that is compared with the limit.

        Every platform must get the same bits: a site that changes nodes refuses a second limit.
        """
        count = self.site_count
        if count < _MIN_SITE_COUNT:
            return math.inf
        growth = max(1.0, _RELIABLE_SITE_COUNT / count)
        root_ratio = _compute_root(ratio * growth * growth)
        root = self.root_sum * root_ratio / (count - 1 + root_ratio if is_included else count)
        return math.prod([root] * _ROOT_DEGREE)  # Unlike a power, this overflows to infinity.

    def is_above_limit(self, ratio: float) -> bool:
        """Whether `linear_sum` would exceed the limit if it were the size of one included site."""
        return self.linear_sum > self.get_limit(ratio, is_included=True)


class TypicalSizes(Document, frozen=True):
    totals: tuple[SizeTotal, ...] = (SizeTotal(0, 0.0, 0.0),) * len(SIZE_NAMES)
    site_indexes: bytes = b""
    """The packed survivors of an unpublished run, who send the same sizes again."""

    def get_limits(self, *, is_included: bool) -> Sizes:
        count, norm, integer_norm = (
            # A sum that large could pass for one outlier. With the higher limit in force,
            # `find_possible_outlier` would refuse the same healthy sizes in every attempt.
            total.get_limit(ratio, is_included=is_included or total.is_above_limit(ratio))
            for total, ratio in zip(self.totals, _LIMIT_RATIOS, strict=True)
        )
        return count, norm, integer_norm


def measure_sizes(tensors: Sequence[Tensor], update: Update) -> Sizes:
    norms: dict[bool, list[float]] = {False: [], True: []}
    for tensor, norm in zip(tensors, update.norms, strict=True):
        norms[tensor.is_integer].append(norm)
    norm, integer_norm = (min(math.hypot(*item), sys.float_info.max) for item in norms.values())
    return float(update.sample_count), norm, integer_norm


def compute_noisy_root(size: float, *, is_calibration: bool) -> float:
    """The noise hides a site in the difference of two runs whose survivors differ by it."""
    noise_bits = _CALIBRATION_NOISE_BITS if is_calibration else _NOISE_BITS
    exponent = noise_bits * (int.from_bytes(os.urandom(4), "little") / 2**31 - 1)
    return _compute_root(size) * math.exp2(exponent / _ROOT_DEGREE)


def validate_sizes(sizes: Sizes, limits: Sizes, policy: Policy) -> None:
    for name, size, limit in (
        ("max_sample_count", sizes[0], policy.max_sample_count),
        ("max_update_norm", math.hypot(*sizes[1:]), policy.max_update_norm),
    ):
        if limit is not None and size > limit:
            raise OutlierError(f"the result exceeds the signed limit {name}={limit:g}")
    for name, size, limit in zip(SIZE_NAMES, sizes, limits, strict=True):
        if size > limit:
            raise OutlierError(
                f"its {name} exceeds the limit of {limit:.3g}, which is thousands of times that of "
                "a typical site; check the trainer"
            )


def find_possible_outlier(totals: Sequence[SizeTotal], limits: Sizes) -> str | None:
    """Return the name of a size for which the survivors may include a refused outlier.

    That needs a typical size that fell after `limits`, the highest of the run, were set.
    """
    for name, total, limit in zip(SIZE_NAMES, totals, limits, strict=True):
        margin = math.exp2(_NOISE_MARGIN_BITS / math.sqrt(max(total.site_count, 1)))
        refused_size = total.get_limit(_REFUSED_RATIO / margin, is_included=True)
        if min(limit, total.linear_sum) >= refused_size:
            return name
    return None
