"""The trailer: exact totals that are masked and summed with the vector.

The trailer is one little-endian integer made of unsigned fields. Each field has room for the sum
of 2^16 sites, so adding trailers adds their fields, and nothing but those totals is revealed.
"""

import itertools
import math
import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from fractions import Fraction

import numpy as np
from blake3 import blake3

from secagg.protocol.kernel import CHECKSUM_PRIME, sum_wide_masks
from secagg.protocol.parameters import MIN_SAMPLE_SIZE
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.metric_weights import METRIC_WEIGHT_BYTES, compute_metric_weight
from secagg.protocol.vector.model import Model, Tensor
from secagg.protocol.vector.outliers import (
    LIMIT_FRACTIONS,
    MIN_CLUSTERING_SAMPLE_SIZE,
    NO_LIMITS,
    SIZE_NAMES,
    Sizes,
    clear_statistic_sizes,
    get_limit_fraction,
    get_linear_bias,
    list_count_flags,
    list_limit_flags,
    list_size_terms,
    measure_sizes,
    select_reported_sizes,
)
from secagg.protocol.vector.signs import Signs
from secagg.protocol.vector.size_totals import (
    MAX_CLUSTER_FRACTION,
    ROOT_POWERS,
    SizeTotal,
    compute_power,
)
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import BytesLike

MASK_WORD_OFFSET = 2**48
"""The trailer's mask starts at this word of each keystream, beyond any vector."""

_COUNT_BYTES = 10
_BLINDING_BYTES = 16
_CHECKSUM_BYTES = 8 + _BLINDING_BYTES + 2
_METRIC_FRACTION_BITS = 1074
_METRIC_BIAS = 2**1024
_FLAG_BYTES = 3
_METRIC_WIDTHS = (_FLAG_BYTES, METRIC_WEIGHT_BYTES, 263 + METRIC_WEIGHT_BYTES)
"""For each metric: whether the site reports it, its weight, and the weighted value."""
_BLINDED_FLAG_BYTES = 16
_FLAG_BLINDING_BYTES = 6
_FLOAT64_FORMAT = (1074, 265)
"""The fraction bits and the bytes of a field for a sum of any float64 values."""
_ROOT_PRECISION_BITS = 34
_LIMIT_GROUP_COUNT = len(SIZE_NAMES) + 1
"""The norms of single tensors share one group of limit flags."""


@dataclass(frozen=True, repr=False)
class Totals:
    sample_count: int
    vector_checksum: int
    magnitudes: tuple[float, ...]
    """For each tensor, the weighted mean of `max|update|`. Zero only if no site changed it."""
    metrics: dict[str, float]
    """Without those that so few sites report that their mean would expose one."""
    sizes: tuple[SizeTotal, ...]
    """In the order of `measure_sizes`."""
    signs: tuple[Signs, ...]
    """For each tensor, the signs that any site's trained values have."""


def _get_magnitude_format(tensor: Tensor) -> tuple[int, int]:
    """Return the fraction bits and the bytes of a field that holds any difference exactly."""
    if tensor.is_integer:
        fraction_bits, integer_bits = 0, 65
    else:
        limits = tensor.float_limits
        fraction_bits, integer_bits = int(limits.nmant - limits.minexp), limits.maxexp + 1
    return fraction_bits, math.ceil((fraction_bits + integer_bits) / 8) + _COUNT_BYTES


def _list_size_formats(
    fraction_bits: int, width: int, powers: Sequence[int]
) -> list[tuple[int, int]]:
    """Return the formats of a size's flag, eighth root and value, and of that root's `powers`."""
    root_format, *power_formats = (
        (power * fraction_bits // 8 + _ROOT_PRECISION_BITS, power * width // 8 + 7)
        for power in (1, *powers)
    )
    return [(0, _FLAG_BYTES), root_format, (fraction_bits, width), *power_formats]


def sum_trailer_masks(trailer_size: int, seeds: MaskSeeds) -> int:
    """Return the signed sum of the masks of a trailer of `trailer_size` bytes, modulo its range."""
    added, subtracted = (
        sum_wide_masks(trailer_size // 4, MASK_WORD_OFFSET, joined_seeds)
        for joined_seeds in (seeds.added, seeds.subtracted)
    )
    return (added - subtracted) % (1 << 8 * trailer_size)


class TrailerFormat:
    """Fields: sample count, magnitudes, metrics, limit flags, sizes, signs and two checksums."""

    def __init__(
        self,
        base: Model,
        metric_names: Sequence[str],
        seed: bytes,
        max_limits: Sizes,
        sample_size: int,
        *,
        has_count_powers: bool,
        is_calibration: bool = False,
    ) -> None:
        """Power sums of the counts in two runs give close estimates of a site that one lacks."""
        self._base, tensors = base, base.tensors
        formats = [_get_magnitude_format(tensor) for tensor in tensors]
        self._fraction_bits = [fraction_bits for fraction_bits, _ in formats]
        self._tensors, self._metric_names = tensors, metric_names
        self._seed, self._max_limits, self._sample_size = seed, max_limits, sample_size
        self._is_calibration = is_calibration
        size_formats = [_FLOAT64_FORMAT] * len(SIZE_NAMES) + formats
        powers = ROOT_POWERS if sample_size >= MIN_CLUSTERING_SAMPLE_SIZE else ()
        self._size_formats = [
            _list_size_formats(*item, powers if has_count_powers or not is_count else ())
            for item, is_count in zip(size_formats, list_count_flags(tensors), strict=True)
        ]
        self._widths = [
            _COUNT_BYTES,
            *(width for _, width in formats),
            *_METRIC_WIDTHS * len(metric_names),
            *[_BLINDED_FLAG_BYTES] * (_LIMIT_GROUP_COUNT * len(LIMIT_FRACTIONS)),
            *(width for fields in self._size_formats for _, width in fields),
            *[_BLINDED_FLAG_BYTES] * (len(Signs) * len(tensors)),
            _CHECKSUM_BYTES,
            _CHECKSUM_BYTES,
        ]
        self.size = 4 * math.ceil(sum(self._widths) / 4)

    def encode_update(
        self, update: Update, vector_checksum: int, limits: Sizes = NO_LIMITS, *, group_key: bytes
    ) -> int:
        fields = self._encode_scales(update)
        for index, name in enumerate(self._metric_names):
            value = update.metrics.get(name, math.nan)
            if math.isfinite(value):
                biased = round((Fraction(value) + _METRIC_BIAS) * 2**_METRIC_FRACTION_BITS)
                weight = compute_metric_weight(update.sample_count, group_key, index)
                fields += (1, weight, weight * biased)
            else:
                fields += (0, 0, 0)
        sizes = self._measure_sizes(update)
        reported_sizes = select_reported_sizes(sizes, self._base)
        fields += map(_blind_flag, list_limit_flags(reported_sizes, self._max_limits))
        fields += self._encode_sizes(
            list_size_terms(sizes, reported_sizes, limits, is_calibration=False)
        )
        fields += (_blind_flag(sign in signs) for signs in update.signs for sign in Signs)
        return self._join_fields([*fields, _blind_checksum(vector_checksum)])

    def encode_calibration(self, update: Update) -> int:
        """Multiply all values by one private factor in [1, 2).

        With a factor for each field, the noise that hides one site would average out over them.
        """
        factor = int.from_bytes(os.urandom(8), "little")
        fields = [value + (value * factor >> 64) for value in self._encode_scales(update)]
        fields += [0] * (len(_METRIC_WIDTHS) * len(self._metric_names))
        fields += [0] * (_LIMIT_GROUP_COUNT * len(LIMIT_FRACTIONS))
        sizes = self._measure_sizes(update)
        fields += self._encode_sizes(
            list_size_terms(sizes, sizes, self._max_limits, is_calibration=True)
        )
        fields += [0] * (len(Signs) * len(self._tensors))
        return self._join_fields([*fields, 0])

    def mask_trailer(self, trailer: int, seeds: MaskSeeds) -> bytes:
        return self.to_bytes(self.apply_masks(trailer, seeds))

    def apply_masks(self, trailer: int, seeds: MaskSeeds) -> int:
        return trailer + sum_trailer_masks(self.size, seeds)

    def to_bytes(self, trailer: int) -> bytes:
        """Reduce modulo 2^(8 * size)."""
        return (trailer & ((1 << 8 * self.size) - 1)).to_bytes(self.size, "little")

    def decode_totals(self, data: BytesLike) -> Totals | None:
        """Return the totals of an unmasked sum, or None if the trailer's checksum differs."""
        fields, offset = [], 0
        for width in self._widths:
            fields.append(int.from_bytes(data[offset : offset + width], "little"))
            offset += width
        checksum = fields.pop()
        sample_count = fields[0]
        if checksum % CHECKSUM_PRIME != self._compute_checksum(fields) or sample_count < 1:
            return None
        magnitudes = tuple(
            # Underflow must not turn a changed tensor into an unchanged one.
            max(_divide(total, sample_count << fraction_bits), math.ulp(0.0)) if total else 0.0
            for total, fraction_bits in zip(fields[1:], self._fraction_bits, strict=False)
        )
        remaining = iter(fields[1 + len(magnitudes) :])
        metrics = {}
        for name in self._metric_names:
            site_count, weight, total = itertools.islice(remaining, len(_METRIC_WIDTHS))
            if site_count >= MIN_SAMPLE_SIZE and weight:
                mean = Fraction(total, weight << _METRIC_FRACTION_BITS) - _METRIC_BIAS
                metrics[name] = float(mean)
        sizes = self._decode_sizes(remaining)
        signs = tuple(
            Signs(sum(sign.value for sign in Signs if _read_flag(remaining))) for _ in self._tensors
        )
        return Totals(sample_count, fields[-1] % CHECKSUM_PRIME, magnitudes, metrics, sizes, signs)

    def _decode_sizes(self, fields: Iterator[int]) -> tuple[SizeTotal, ...]:
        limit_fractions = [
            get_limit_fraction([_read_flag(fields) for _ in LIMIT_FRACTIONS])
            for _ in range(_LIMIT_GROUP_COUNT)
        ]
        totals, survivor_count = [], 0.0
        for index, formats in enumerate(self._size_formats):
            count, root_sum, value, *sums = (
                _divide(next(fields), 1 << bits) for bits, _ in formats
            )
            fraction = limit_fractions[min(index, len(SIZE_NAMES))]
            power_sums = tuple(sums) if all(sums) else ()
            survivor_count = survivor_count or count  # All have a sample count.
            cluster_fraction = MAX_CLUSTER_FRACTION * self._sample_size / max(1, survivor_count)
            omitted_count, linear_sum = (int(value), 0.0) if self._is_calibration else (0, value)
            totals.append(
                SizeTotal(
                    int(count),
                    root_sum,
                    linear_sum,
                    fraction,
                    power_sums,
                    cluster_fraction,
                    linear_bias=get_linear_bias(index, fraction),
                    can_request_powers=not sums and self._sample_size >= MIN_CLUSTERING_SAMPLE_SIZE,
                ).impute_omitted_sizes(omitted_count)
            )
        return tuple(totals)

    def _measure_sizes(self, update: Update) -> Sizes:
        return clear_statistic_sizes(measure_sizes(self._tensors, update), self._tensors)

    def _encode_scales(self, update: Update) -> list[int]:
        return [
            update.sample_count,
            *(
                update.sample_count * _convert_to_fixed_point(magnitude, fraction_bits)
                for magnitude, fraction_bits in zip(
                    update.magnitudes, self._fraction_bits, strict=True
                )
            ),
        ]

    def _encode_sizes(self, terms: Sequence[tuple[float, float, float]]) -> list[int]:
        fields: list[int] = []
        for (flag, root, linear), formats in zip(terms, self._size_formats, strict=True):
            values = (flag, root, linear, *(compute_power(root, power) for power in ROOT_POWERS))
            fields += map(_convert_to_fixed_point, values, (bits for bits, _ in formats))
        return fields

    def _compute_checksum(self, fields: Sequence[int]) -> int:
        coefficients = _expand_integers(self._seed, len(fields))
        return (
            sum(c * value for c, value in zip(coefficients, fields, strict=True)) % CHECKSUM_PRIME
        )

    def _join_fields(self, fields: list[int]) -> int:
        values = [*fields, _blind_checksum(self._compute_checksum(fields))]
        parts = (
            value.to_bytes(width, "little")
            for value, width in zip(values, self._widths, strict=True)
        )
        return int.from_bytes(b"".join(parts), "little")


def _blind_checksum(checksum: int) -> int:
    """Add a random multiple of the prime.

    The field is summed as an integer, and the quotient of a sum of bare residues by the prime
    would depend on the values of single sites.
    """
    return checksum + CHECKSUM_PRIME * int.from_bytes(os.urandom(_BLINDING_BYTES), "little")


def _blind_flag(is_set: bool) -> int:
    """The sum of these is nonzero modulo the prime if any is set, and hides how many are."""
    residue = 1 + int.from_bytes(os.urandom(16), "little") % (CHECKSUM_PRIME - 1)
    multiple = int.from_bytes(os.urandom(_FLAG_BLINDING_BYTES), "little")
    return residue * is_set + CHECKSUM_PRIME * multiple


def _read_flag(fields: Iterator[int]) -> bool:
    return next(fields) % CHECKSUM_PRIME != 0


def _convert_to_fixed_point(value: float, fraction_bits: int) -> int:
    """Round upward."""
    numerator, denominator = value.as_integer_ratio()
    return -((-numerator << fraction_bits) // denominator)


def _divide(numerator: int, denominator: int) -> float:
    return min(numerator, denominator << 1023) / denominator


def _expand_integers(seed: bytes, count: int) -> list[int]:
    integers: list[int] = np.frombuffer(blake3(seed).digest(8 * count), dtype="<u8").tolist()
    return integers
