"""Limits that keep one site's absurd update or sample count out of the sum.

A site's sizes are its sample count, three norms of its update, and the norm of each tensor's.
The trailer sums the eighth root of each, whose mean gives a typical size that one tiny or very
large site moves little. The next run's limits are multiples of it, and a site that exceeds one
withdraws. docs/outliers.md derives the constants.
"""

import itertools
import math
import os
import re
import statistics
import sys
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property

from secagg.errors import SecaggError
from secagg.protocol.membership import Policy
from secagg.protocol.vector.model import Model, Tensor
from secagg.protocol.vector.size_totals import (
    MAX_CLUSTER_FRACTION,
    MAX_HEALTHY_RATIO,
    ROOT_DEGREE,
    SizeTotal,
    compute_root,
)
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import Document, pack_indexes, unpack_indexes

Sizes = tuple[float, ...]
"""One entry for each of `SIZE_NAMES`, then one for each tensor. A missing limit is infinite."""
SIZE_NAMES = (
    "sample_count",
    "update norm",
    "integer update norm",
    "update norm without statistics",
)
NO_LIMITS: Sizes = (math.inf,) * len(SIZE_NAMES)
_WEIGHT_NORM_INDEX = 3

LIMIT_FRACTIONS = (
    *(item / 2**shift for shift in range(8) for item in (0.71, 0.5)),
    2.0**-16,
    2.0**-24,
)
"""The trailer tells whether any site exceeds each of these fractions of its limit."""

_NORM_RATIO, _COUNT_RATIO = 2500.0, MAX_HEALTHY_RATIO
"""Counts, and counters that grow with them, may differ 6,000-fold between healthy sites."""
_REFUSED_RATIO = 10_000.0
"""No published version holds a site whose size is this multiple of the others' typical size."""
_REFUSED_CLUSTER_NORM_RATIO = 7000.0
"""Below `_REFUSED_RATIO`, because mid-sized sites raise `typical_other_size`."""
_REFUSED_CLUSTER_COUNT_RATIO = 9200.0
"""Flags bound a healthy count of 6,000 typical ones by 8,520."""
_MAX_MIXED_CLUSTER_RATIO = 11_000.0
"""Above this, a cluster's size shows no healthy counts beside outliers, even with the noise."""
_MIXED_CLUSTER_LIMIT_FACTOR = 1.1
"""A run needs a cluster above `MAX_CLUSTER_FRACTION`, so the limit exceeds its noisy size."""
_MIN_UNCHANGED_FRACTION = 0.75
"""If the small sites' counts fall below this, the previous run no longer clears the large sites."""
_NOISE_BITS, _CALIBRATION_NOISE_BITS = 0.25, 0.36
"""No draw can move `_COUNT_RATIO` below 6,000 or above 10,000."""
_LINEAR_BIAS = math.sqrt(math.sqrt(2.0))
"""Two to the power of `_NOISE_BITS`."""
_NOISE_MARGIN_BITS = 0.8
"""Divided by the root of the site count: about four deviations of the typical size's noise."""
_MAX_NOISE_MARGIN_BITS = 0.3
_NEAR_LIMIT_FRACTION, _NEAR_LIMIT_NOISE_FACTOR = 1 / 64, 1 / 16
"""A large site's root dominates a small sample's sum, so its noise would hide the typical size."""
_MIN_SITE_COUNT = 3
_RELIABLE_SITE_COUNT = 7
"""In a calibration of fewer sites and no power sums, the ratios of counts grow to absorb noise."""
MIN_CLUSTERING_SAMPLE_SIZE = 6
"""In a smaller sample, `SizeTotal.power_sums` could be solved for every survivor's size."""
_MIN_COMMON_RISE = 4.0
"""Without power sums, absent small sites can raise a sample's typical size nearly this much."""
_MIN_LIMIT_RATIO, _MAX_WEIGHT_MAGNITUDE = 4.0, 0.25
_RARE_UPDATE_LIMIT_FACTOR = 16.0
"""Multiplies the minimum limit of a tensor that fewer than `_MIN_SITE_COUNT` sites change."""
_PARAMETER_NAME_PATTERN = re.compile(r"(weight|bias|kernel|gamma|beta)[^a-z]*$")
_STATISTIC_NAME_PATTERN = re.compile(r"(?<![a-z])(mean|var|variance|std)[^a-z]*$")
_MIN_WEIGHTS_PER_FEATURE = 16


class OutlierError(SecaggError):
    """The message names the size and the limit, never the site's own value."""


class TypicalSizes(Document, frozen=True, kw_only=True):
    """The limits of the next run. Sites are identified by packed roster indexes."""

    limits: Sizes = NO_LIMITS
    """The highest ones, for a site in neither of the following sets."""
    site_indexes: bytes = b""
    """The survivors of an unpublished run, who send the same sizes again."""
    included_limits: Sizes = NO_LIMITS
    outlier_indexes: bytes = b""
    """The sites that withdrew an update which they had already sent on this base."""
    outlier_limits: Sizes = NO_LIMITS
    """These never rise, or such a site could leave and enter the sum in alternate attempts."""
    has_count_skew: bool = False
    """Whether the last run had counts or counters whose outliers only power sums can find."""
    trimmed_limits: Sizes = NO_LIMITS
    """Limits that no minority raised. In a skewed run, a larger size needs a cluster fit."""

    def clear_site_limits(self) -> "TypicalSizes":
        """Return what still applies after a version."""
        return TypicalSizes(
            limits=self.limits,
            has_count_skew=self.has_count_skew,
            trimmed_limits=self.trimmed_limits,
        )

    @property
    def calibration_limits(self) -> Sizes:
        """A calibration omits larger sizes. A sent outlier may have raised `limits`."""
        return self.included_limits if self.site_indexes else self.limits

    @cached_property
    def _limits_by_site(self) -> dict[int, Sizes]:
        included = dict.fromkeys(unpack_indexes(self.site_indexes), self.included_limits)
        return included | dict.fromkeys(unpack_indexes(self.outlier_indexes), self.outlier_limits)

    def get_limits(self, site_index: int) -> Sizes:
        return self._limits_by_site.get(site_index, self.limits)


def _is_large_tensor(size: int, base: Model) -> bool:
    return size * len(base.tensors) >= base.parameter_count


def _list_min_tensor_limits(base: Model) -> list[float]:
    """Return the norm of each tensor's update that is too small to indicate a bug.

    The sites that train a head can exceed those that only decay it by any factor. Their updates
    are still no larger than the values of that tensor, or than the weights of the large tensors.
    """
    magnitudes = [largest for _, largest in base.magnitude_ranges]
    sizes = [tensor.size for tensor in base.tensors]
    pairs = list(zip(magnitudes, sizes, strict=True))
    large_magnitudes = (item for item, size in pairs if _is_large_tensor(size, base))
    weight_magnitude = min(max(large_magnitudes, default=0.0) or math.inf, _MAX_WEIGHT_MAGNITUDE)
    return [
        _MIN_LIMIT_RATIO * max(magnitude, weight_magnitude) * math.sqrt(size)
        for magnitude, size in pairs
    ]


@dataclass(frozen=True)
class _SizeRule:
    ratio: float
    min_limit: float
    has_typical_size: bool
    """Otherwise the size keeps its previous limit."""
    default_limit: float = math.inf
    """For a size that has neither a typical size nor a previous limit."""
    may_be_buffer: bool = False
    """If set, the norm without statistics gets at least this tensor's limit."""
    has_limit_flags: bool = False
    """Otherwise all tensors share the flags, which bound this size only loosely."""


def list_statistic_flags(tensors: Sequence[Tensor]) -> list[bool]:
    """Return whether each tensor may be a floating-point statistic of a layer's inputs.

    A model file does not mark buffers. Where the name is inconclusive, a vector that is much
    smaller than the largest tensor may hold one value for each feature.
    """
    max_size = max((tensor.size for tensor in tensors), default=0) / _MIN_WEIGHTS_PER_FEATURE
    return [
        not tensor.is_integer
        and not _has_parameter_name(tensor)
        and (
            bool(_STATISTIC_NAME_PATTERN.search(tensor.name.lower()))
            or max(tensor.shape, default=1) == tensor.size <= max_size
        )
        for tensor in tensors
    ]


def _has_parameter_name(tensor: Tensor) -> bool:
    return bool(_PARAMETER_NAME_PATTERN.search(tensor.name.lower()))


def _list_weight_flags(tensors: Sequence[Tensor]) -> list[bool]:
    """Return whether each tensor is floating-point and no statistic."""
    pairs = zip(tensors, list_statistic_flags(tensors), strict=True)
    return [not (tensor.is_integer or is_statistic) for tensor, is_statistic in pairs]


def _create_float_rules(
    weight_total: SizeTotal, tensor_totals: Sequence[SizeTotal], base: Model, ratio: float
) -> dict[int, _SizeRule]:
    """Return the rule of each floating-point tensor, by tensor index."""
    min_limits, statistic_flags = _list_min_tensor_limits(base), list_statistic_flags(base.tensors)
    weight_limit = math.inf
    if weight_total.site_count >= _MIN_SITE_COUNT:
        limit, included_limit = weight_total.get_limits(_NORM_RATIO, may_jump=True)
        weight_limit = limit if weight_total.linear_sum else included_limit
    rules, rare_indexes, value_limits = {}, [], []
    for index, (tensor, total) in enumerate(zip(base.tensors, tensor_totals, strict=True)):
        if tensor.is_integer:
            continue
        # Several buggy sites must not set the typical size of a frozen parameter.
        is_rare_parameter = (
            _has_parameter_name(tensor)
            and total.site_count <= weight_total.max_cluster_fraction * weight_total.site_count
        )
        if statistic_flags[index] or not tensor.size:
            # A statistic has the scale of one site's inputs, which may be zero at all other sites.
            rules[index] = _SizeRule(ratio, math.inf, has_typical_size=False)
        elif total.site_count >= _MIN_SITE_COUNT and not is_rare_parameter:
            min_limit = min(min_limits[index], weight_limit)
            rules[index] = _SizeRule(ratio, min_limit, has_typical_size=True)
            value_limits.append(total.get_limit(ratio, is_included=True) / math.sqrt(tensor.size))
        else:
            rare_indexes.append(index)
    value_limit = statistics.median_low(value_limits or [0.0])
    for index in rare_indexes:
        tensor = base.tensors[index]
        default_limit = min_limit = min(
            max(
                _RARE_UPDATE_LIMIT_FACTOR * min_limits[index], value_limit * math.sqrt(tensor.size)
            ),
            weight_limit,
        )
        smallest, largest = base.magnitude_ranges[index]
        if smallest == largest and not _has_parameter_name(tensor):
            # A buffer's constant initial value has no scale, so its first update sets the limit.
            default_limit = tensor_totals[index].get_limit(ratio, is_included=False)
        rules[index] = _SizeRule(
            ratio,
            min_limit,
            has_typical_size=False,
            default_limit=default_limit,
            may_be_buffer=not _has_parameter_name(tensor),
        )
    return rules


def _list_rules(
    totals: Sequence[SizeTotal], previous_limits: Sizes, base: Model
) -> list[_SizeRule]:
    tensor_limits = _list_min_tensor_limits(base)
    count_total, _, integer_total, weight_total, *tensor_totals = totals
    # A single floating-point tensor may be a counter. A calibration is too noisy to allow for that.
    count_ratio = tensor_ratio = _COUNT_RATIO
    if not count_total.linear_sum:
        tensor_ratio = _NORM_RATIO
        if not (count_total.power_sums or count_total.omitted_count):
            # The noise of a large site's root cannot be separated from the others' roots.
            count_ratio *= max(1.0, _RELIABLE_SITE_COUNT / count_total.site_count) ** 2
    count_limit = count_total.get_limit(_COUNT_RATIO, is_included=False)
    # One or two sites are a weak reference, so the model and the counts serve as a second one.
    norm_reference = math.hypot(*tensor_limits)
    references = (0.0, norm_reference, count_limit, norm_reference)
    rules = [
        _SizeRule(
            ratio,
            min_limit=reference
            if max(total.site_count, total.omitted_count) < _MIN_SITE_COUNT
            else 0.0,
            # No limit has checked the only site of a calibration.
            has_typical_size=total.site_count > (0 if total.linear_sum else 1),
            default_limit=ratio * reference,
            has_limit_flags=True,
        )
        for total, ratio, reference in zip(
            totals, (count_ratio, _NORM_RATIO, count_ratio, _NORM_RATIO), references, strict=False
        )
    ]
    float_rules = _create_float_rules(weight_total, tensor_totals, base, tensor_ratio)
    for index, (total, min_limit) in enumerate(zip(tensor_totals, tensor_limits, strict=True)):
        # Counters of a category that most sites lack can differ more than the sample counts do.
        is_rare_counter = 2 * total.site_count <= integer_total.site_count
        has_typical_size = total.site_count >= _MIN_SITE_COUNT and not is_rare_counter
        rules.append(float_rules.get(index) or _SizeRule(count_ratio, min_limit, has_typical_size))
    buffer_limits = [
        previous_limit if previous_limit < math.inf else rule.default_limit
        for rule, previous_limit in zip(rules, _pad_limits(previous_limits), strict=False)
        if rule.may_be_buffer
    ]
    weight_rule = rules[_WEIGHT_NORM_INDEX]
    rules[_WEIGHT_NORM_INDEX] = replace(
        weight_rule, min_limit=max([weight_rule.min_limit, *buffer_limits])
    )
    return rules


def _pad_limits(limits: Sizes) -> Iterator[float]:
    return itertools.chain(limits, itertools.repeat(math.inf))


def _get_noise_margin_bits(total: SizeTotal) -> float:
    return min(_MAX_NOISE_MARGIN_BITS, _NOISE_MARGIN_BITS / math.sqrt(total.site_count))


def _get_trimmed_limit(total: SizeTotal, rule: _SizeRule, *, is_count: bool) -> float:
    if is_count:
        return rule.ratio * total.get_min_typical_size(math.exp2(_get_noise_margin_bits(total) / 2))
    if total.upper_cluster and rule.has_limit_flags:
        return _REFUSED_CLUSTER_NORM_RATIO * total.upper_cluster.typical_other_size
    return math.inf


def _adjust_trimmed_norm_limit(total: SizeTotal, previous_limit: float) -> float:
    """Raise `previous_limit` as far as `total` proves that the small sites' norms have risen."""
    return max(previous_limit, _REFUSED_CLUSTER_NORM_RATIO * total.get_min_typical_size(1.0))


def _get_max_size(total: SizeTotal, limit: float) -> float:
    return min(limit * total.limit_fraction, total.linear_sum)


def _has_unresolved_skew(total: SizeTotal, *, is_count: bool) -> bool:
    """Return whether large sites raise the typical size, and no fit has removed them from it."""
    return total.is_skewed and (total.can_request_powers if is_count else not total.upper_cluster)


def _get_calibrated_limits(
    total: SizeTotal, rule: _SizeRule, previous_limit: float
) -> tuple[float, float]:
    """Return `SizeTotal.get_limits` for a calibration under `previous_limit`."""
    _, included_limit = total.get_limits(rule.ratio, may_jump=False)
    # A site that missed the calibration added no noise that a higher ratio must absorb.
    limit = total.get_limit(min(rule.ratio, _COUNT_RATIO), is_included=False)
    if not total.power_sums and limit < _MIN_COMMON_RISE * previous_limit:
        limit = min(limit, previous_limit)
    elif total.omitted_count and (cluster := total.fit_included_cluster()):
        # Large sites that are too many for `upper_cluster` must not admit the omitted sites.
        limit = min(limit, max(previous_limit, rule.ratio * cluster.typical_other_size))
    return limit, min(limit, included_limit)


def _get_max_count_limit(total: SizeTotal) -> float:
    """Healthy counts near the limit and an outlier can together be too many for `upper_cluster`."""
    cluster = None if total.upper_cluster else total.fit_minority_cluster()
    if cluster is None or cluster.size >= _MAX_MIXED_CLUSTER_RATIO * cluster.typical_other_size:
        return math.inf
    return max(
        _COUNT_RATIO * cluster.typical_other_size, _MIXED_CLUSTER_LIMIT_FACTOR * cluster.size
    )


def derive_typical_sizes(
    previous: TypicalSizes,
    totals: Sequence[SizeTotal],
    base: Model,
    *,
    survivor_indexes: Iterable[int],
    outlier_indexes: Iterable[int],
) -> TypicalSizes:
    """Return the limits after a run under `previous`, from which `outlier_indexes` withdrew."""
    limits, included_limits, trimmed_limits = [], [], []
    rules = _list_rules(totals, previous.limits, base)
    count_flags = list_count_flags(base.tensors)
    is_calibration = not totals[0].linear_sum
    listed_indexes = set(outlier_indexes)
    # Room for a jump would admit the listed sites, and no fit separates half of the sample.
    listed_fraction = len(listed_indexes) / max(1, len(listed_indexes) + totals[0].site_count)
    may_jump = listed_fraction + MAX_CLUSTER_FRACTION < 0.5
    for total, rule, is_count, previous_limit, previous_trimmed_limit, calibration_limit in zip(
        totals,
        rules,
        count_flags,
        _pad_limits(previous.limits),
        _pad_limits(previous.trimmed_limits),
        _pad_limits(previous.calibration_limits),
        strict=False,
    ):
        limit = included_limit = previous_limit if previous_limit < math.inf else rule.default_limit
        trimmed_limit = math.inf
        if rule.has_typical_size:
            limit, included_limit = total.get_limits(rule.ratio, may_jump=may_jump and not is_count)
            if is_calibration:
                limit, included_limit = _get_calibrated_limits(total, rule, calibration_limit)
            if is_count:
                max_limit = _get_max_count_limit(total)
                limit, included_limit = min(limit, max_limit), min(included_limit, max_limit)
            trimmed_limit = _get_trimmed_limit(total, rule, is_count=is_count)
            if (
                not is_count
                and _has_unresolved_skew(total, is_count=False)
                and _get_max_size(total, previous_limit)
                > _adjust_trimmed_norm_limit(total, previous_trimmed_limit)
            ):
                # A retry of counts has power sums to decide by. One of norms would learn no more.
                limit = included_limit = min(included_limit, previous_trimmed_limit)
        trimmed_limits.append(max(trimmed_limit, rule.min_limit))
        limits.append(max(limit, rule.min_limit))
        included_limits.append(max(included_limit, rule.min_limit))
    outliers, outlier_limits = set(unpack_indexes(previous.outlier_indexes)), NO_LIMITS
    outliers |= listed_indexes & set(unpack_indexes(previous.site_indexes))
    has_count_skew = any(total.is_skewed for total in itertools.compress(totals, count_flags))
    if is_calibration:
        outliers.clear()
        # A retry needs the power sums that its predecessor lacked, even if large sites are late.
        has_count_skew |= previous.has_count_skew and bool(previous.site_indexes)
    if outliers:
        earlier = map(_pad_limits, (previous.included_limits, previous.outlier_limits))
        outlier_limits = tuple(min(items) for items in zip(included_limits, *earlier, strict=False))
    return TypicalSizes(
        limits=tuple(limits),
        site_indexes=pack_indexes(sorted(survivor_indexes)),
        included_limits=tuple(included_limits),
        outlier_indexes=pack_indexes(sorted(outliers)),
        outlier_limits=outlier_limits,
        has_count_skew=has_count_skew,
        trimmed_limits=tuple(trimmed_limits),
    )


def measure_sizes(tensors: Sequence[Tensor], update: Update) -> Sizes:
    norms: dict[bool, list[float]] = {False: [], True: []}
    for tensor, norm in zip(tensors, update.norms, strict=True):
        norms[tensor.is_integer].append(norm)
    groups = (*norms.values(), itertools.compress(update.norms, _list_weight_flags(tensors)))
    group_norms = (min(math.hypot(*group), sys.float_info.max) for group in groups)
    return float(update.sample_count), *group_norms, *update.norms


def clear_statistic_sizes(sizes: Sizes, tensors: Sequence[Tensor]) -> Sizes:
    """Replace by zero the norm of each statistic, which has no limit."""
    pairs = zip(sizes[len(SIZE_NAMES) :], list_statistic_flags(tensors), strict=True)
    return *sizes[: len(SIZE_NAMES)], *(
        0.0 if is_statistic else norm for norm, is_statistic in pairs
    )


def list_count_flags(tensors: Sequence[Tensor]) -> list[bool]:
    """Return whether each size is the sample count, or of integers that may grow with it."""
    return [True, False, True, False, *(tensor.is_integer for tensor in tensors)]


def select_reported_sizes(sizes: Sizes, base: Model) -> Sizes:
    """Replace by zero each tensor's norm that is below any limit, and so needs no check."""
    norms = zip(sizes[len(SIZE_NAMES) :], _list_min_tensor_limits(base), strict=True)
    return *sizes[: len(SIZE_NAMES)], *(norm * (norm > min_limit) for norm, min_limit in norms)


def _list_size_names(tensors: Sequence[Tensor]) -> list[str]:
    return [*SIZE_NAMES, *(f"update norm of tensor {tensor.name!r}" for tensor in tensors)]


def list_size_terms(
    sizes: Sizes, reported_sizes: Sizes, limits: Sizes, *, is_calibration: bool
) -> list[tuple[float, float, float]]:
    """Return one site's terms of `site_count`, `root_sum` and `linear_sum` for each size.

    Noise hides the site in the difference of two runs whose survivors differ by it. All tensors
    share one draw, which would otherwise average out over them.

    In a calibration, a size above its limit has no root, so that it cannot raise that limit. Its
    last term is 1, which adds to `SizeTotal.omitted_count`.
    """
    noise_bits = _CALIBRATION_NOISE_BITS if is_calibration else _NOISE_BITS
    terms, exponent = [], 0.0
    for index, (size, limit) in enumerate(zip(sizes, _pad_limits(limits), strict=False)):
        if index <= len(SIZE_NAMES):
            draw = int.from_bytes(os.urandom(4), "little") / 2**31 - 1
            # The cube root raises the variance within the same bounds.
            exponent = noise_bits * (math.cbrt(draw) if is_calibration else draw)
        factor = _NEAR_LIMIT_NOISE_FACTOR if size > _NEAR_LIMIT_FRACTION * limit else 1.0
        root = compute_root(size) * math.exp2(factor * exponent / ROOT_DEGREE)
        linear = 0.0 if is_calibration else reported_sizes[index]
        if index >= _WEIGHT_NORM_INDEX:
            # With the weighted magnitude, the exact norm of a tensor's only site gives its count.
            linear = min(linear * math.exp2(factor * (exponent + noise_bits)), sys.float_info.max)
        if is_calibration and size > limit:
            root, linear = 0.0, 1.0
        terms.append((float(size > 0), root, linear))
    return terms


def get_linear_bias(size_index: int, limit_fraction: float) -> float:
    """Return `SizeTotal.linear_bias` for the terms of `list_size_terms`."""
    has_bias = size_index >= _WEIGHT_NORM_INDEX and limit_fraction <= _NEAR_LIMIT_FRACTION
    return _LINEAR_BIAS if has_bias else 1.0


def list_limit_flags(sizes: Sizes, limits: Sizes) -> list[bool]:
    """For each of `SIZE_NAMES`, then for all tensors: which `LIMIT_FRACTIONS` the site exceeds."""
    pairs = list(zip(sizes, _pad_limits(limits), strict=False))
    groups = [*([pair] for pair in pairs[: len(SIZE_NAMES)]), pairs[len(SIZE_NAMES) :]]
    return [
        any(size > fraction * limit for size, limit in group)
        for group in groups
        for fraction in LIMIT_FRACTIONS
    ]


def get_limit_fraction(flags: Sequence[bool]) -> float:
    """Return the smallest fraction that one group of `list_limit_flags` shows as not exceeded."""
    pairs = zip(LIMIT_FRACTIONS, flags, strict=True)
    return min((fraction for fraction, is_exceeded in pairs if not is_exceeded), default=1.0)


def validate_sizes(
    tensors: Sequence[Tensor], update: Update, limits: Sizes, policy: Policy
) -> None:
    sizes = measure_sizes(tensors, update)
    for name, size, limit in (
        ("max_sample_count", sizes[0], policy.max_sample_count),
        ("max_update_norm", math.hypot(sizes[1], sizes[2]), policy.max_update_norm),
    ):
        if limit is not None and size > limit:
            raise OutlierError(f"the result exceeds the signed limit {name}={limit:g}")
    for name, size, limit in zip(_list_size_names(tensors), sizes, limits, strict=False):
        if size > limit:
            raise OutlierError(
                f"its {name} exceeds the limit of {limit:.3g}, which is thousands of times that of "
                "a typical site; check the trainer"
            )


def _get_refused_size(total: SizeTotal, rule: _SizeRule) -> float:
    ratio = _REFUSED_RATIO / math.exp2(_get_noise_margin_bits(total))
    untrimmed_size = total.get_untrimmed_limit(ratio, is_included=True)
    if (cluster := total.upper_cluster) is None:
        return untrimmed_size
    if rule.ratio == _NORM_RATIO:
        return _REFUSED_CLUSTER_NORM_RATIO * cluster.typical_other_size
    if cluster.size > _COUNT_RATIO * cluster.typical_other_size:
        return ratio * cluster.typical_other_size
    if rule.has_limit_flags:
        return _REFUSED_CLUSTER_COUNT_RATIO * cluster.typical_other_size
    return max(untrimmed_size, ratio * cluster.typical_other_size)


def find_possible_outlier(
    totals: Sequence[SizeTotal], limits: Sizes, base: Model, trimmed_limits: Sizes = NO_LIMITS
) -> str | None:
    """Return the name of a size for which the survivors may include a refused outlier.

    That needs a typical size that fell after `limits`, the highest of the run, were set, or
    `limits` that large sites raised.
    """
    for name, rule, total, is_count, (limit, trimmed_limit) in zip(
        _list_size_names(base.tensors),
        _list_rules(totals, limits, base),
        totals,
        list_count_flags(base.tensors),
        zip(_pad_limits(limits), _pad_limits(trimmed_limits), strict=False),
        strict=False,
    ):
        if rule.has_typical_size:
            refused_size, max_size = _get_refused_size(total, rule), _get_max_size(total, limit)
            if _has_unresolved_skew(total, is_count=is_count):
                refused_size = min(
                    refused_size,
                    trimmed_limit if is_count else _adjust_trimmed_norm_limit(total, trimmed_limit),
                )
                if is_count and max_size:
                    other_size = total.estimate_other_size(LIMIT_FRACTIONS[0] * max_size, max_size)
                    if rule.ratio * other_size < _MIN_UNCHANGED_FRACTION * trimmed_limit:
                        current_limit = _get_trimmed_limit(total, rule, is_count=True)
                        refused_size = min(refused_size, current_limit)
            if max_size > max(refused_size, rule.min_limit):
                return name
    return None
