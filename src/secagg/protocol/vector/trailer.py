"""The trailer: exact totals that are masked and summed with the vector.

The trailer is one little-endian integer made of unsigned fields. Each field has room for the sum
of 2^16 sites, so adding trailers adds their fields, and nothing but those totals is revealed.
"""

import math
import os
from collections.abc import Sequence
from dataclasses import dataclass
from fractions import Fraction

import numpy as np
from blake3 import blake3

from secagg.protocol.kernel import CHECKSUM_PRIME, sum_wide_masks
from secagg.protocol.parameters import MIN_SAMPLE_SIZE
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.model import Tensor
from secagg.protocol.vector.outliers import SizeTotal, compute_noisy_root, measure_sizes
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import BytesLike

MASK_WORD_OFFSET = 2**48
"""The trailer's mask starts at this word of each keystream, beyond any vector."""

_COUNT_BYTES = 10
_BLINDING_BYTES = 16
_CHECKSUM_BYTES = 8 + _BLINDING_BYTES + 2
_METRIC_FRACTION_BITS = 64
_METRIC_LIMIT = 2**63
_FLAG_BYTES = 3
_METRIC_WIDTHS = (_FLAG_BYTES, _COUNT_BYTES, 16 + _COUNT_BYTES)
"""For each metric: whether the site reports it, its weight, and the weighted value."""
_ROOT_FRACTION_BITS, _SIZE_FRACTION_BITS = 168, 1074
_SIZE_WIDTHS = (_FLAG_BYTES, 40, 265)
"""For each size of a site: whether it is nonzero, its noisy root, and the size itself."""
_SIZE_COUNT = 3


@dataclass(frozen=True, repr=False)
class Totals:
    sample_count: int
    vector_checksum: int
    magnitudes: tuple[float, ...]
    """For each tensor, the weighted mean of `max|update|`. Zero only if no site changed it."""
    metrics: dict[str, float]
    """Without those that so few sites report that their mean would expose one."""
    sizes: tuple[SizeTotal, ...]


def _get_magnitude_format(tensor: Tensor) -> tuple[int, int]:
    """Return the fraction bits and the bytes of a field that holds any difference exactly."""
    if tensor.is_integer:
        fraction_bits, integer_bits = 0, 65
    else:
        limits = tensor.float_limits
        fraction_bits, integer_bits = limits.nmant - limits.minexp, limits.maxexp + 1
    return fraction_bits, math.ceil((fraction_bits + integer_bits) / 8) + _COUNT_BYTES


def sum_trailer_masks(trailer_size: int, seeds: MaskSeeds) -> int:
    """Return the signed sum of the masks of a trailer of `trailer_size` bytes, modulo its range."""
    added, subtracted = (
        sum_wide_masks(trailer_size // 4, MASK_WORD_OFFSET, joined_seeds)
        for joined_seeds in (seeds.added, seeds.subtracted)
    )
    return (added - subtracted) % (1 << 8 * trailer_size)


class TrailerFormat:
    """Fields: sample count, magnitudes, metrics, sizes, the vector's checksum and its own."""

    def __init__(self, tensors: Sequence[Tensor], metric_names: Sequence[str], seed: bytes) -> None:
        formats = [_get_magnitude_format(tensor) for tensor in tensors]
        self._fraction_bits = [fraction_bits for fraction_bits, _ in formats]
        self._tensors, self._metric_names = tensors, metric_names
        self._seed = seed
        self._widths = [
            _COUNT_BYTES,
            *(width for _, width in formats),
            *_METRIC_WIDTHS * len(metric_names),
            *_SIZE_WIDTHS * _SIZE_COUNT,
            _CHECKSUM_BYTES,
            _CHECKSUM_BYTES,
        ]
        self.size = 4 * math.ceil(sum(self._widths) / 4)

    def encode_update(self, update: Update, vector_checksum: int) -> int:
        fields = self._encode_scales(update)
        for name in self._metric_names:
            value = update.metrics.get(name, math.nan)
            if abs(value) < _METRIC_LIMIT:
                biased = round((Fraction(value) + _METRIC_LIMIT) * 2**_METRIC_FRACTION_BITS)
                fields += (1, update.sample_count, update.sample_count * biased)
            else:
                fields += (0, 0, 0)
        fields += self._encode_sizes(update, is_calibration=False)
        return self._join_fields([*fields, _blind_checksum(vector_checksum)])

    def encode_calibration(self, update: Update) -> int:
        """Multiply all values by one private factor in [1, 2).

        With a factor for each field, the noise that hides one site would average out over them.
        """
        factor = int.from_bytes(os.urandom(8), "little")
        scaled = [value + (value * factor >> 64) for value in self._encode_scales(update)]
        sizes = self._encode_sizes(update, is_calibration=True)
        return self._join_fields([*scaled, *(0, 0, 0) * len(self._metric_names), *sizes, 0])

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
        metric_end = 1 + len(magnitudes) + len(_METRIC_WIDTHS) * len(self._metric_names)
        metric_fields, size_fields = fields[1 + len(magnitudes) : metric_end], fields[metric_end:-1]
        sizes = tuple(
            SizeTotal(
                count,
                _divide(root_sum, 1 << _ROOT_FRACTION_BITS),
                _divide(linear_sum, 1 << _SIZE_FRACTION_BITS),
            )
            for count, root_sum, linear_sum in zip(*[iter(size_fields)] * 3, strict=True)
        )
        metrics = {
            name: float(Fraction(total, weight << _METRIC_FRACTION_BITS) - _METRIC_LIMIT)
            for name, site_count, weight, total in zip(
                self._metric_names, *[iter(metric_fields)] * 3, strict=True
            )
            if site_count >= MIN_SAMPLE_SIZE and weight
        }
        return Totals(sample_count, fields[-1] % CHECKSUM_PRIME, magnitudes, metrics, sizes)

    def _encode_scales(self, update: Update) -> list[int]:
        return [
            update.sample_count,
            *(
                update.sample_count * math.ceil(Fraction(magnitude) * 2**fraction_bits)
                for magnitude, fraction_bits in zip(
                    update.magnitudes, self._fraction_bits, strict=True
                )
            ),
        ]

    def _encode_sizes(self, update: Update, *, is_calibration: bool) -> list[int]:
        fields: list[int] = []
        for size in measure_sizes(self._tensors, update):
            root = compute_noisy_root(size, is_calibration=is_calibration)
            linear = 0 if is_calibration else int(Fraction(size) * 2**_SIZE_FRACTION_BITS)
            fields += (size > 0, int(math.ldexp(root, _ROOT_FRACTION_BITS)), linear)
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


def _divide(numerator: int, denominator: int) -> float:
    return float(min(Fraction(numerator, denominator), Fraction(2**1023)))


def _expand_integers(seed: bytes, count: int) -> list[int]:
    integers: list[int] = np.frombuffer(blake3(seed).digest(8 * count), dtype="<u8").tolist()
    return integers
