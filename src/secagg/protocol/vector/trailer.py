"""The trailer: totals that are masked and summed with the vector.

The trailer is one little-endian integer made of unsigned fields. Each field has room for the sum
of 2^16 sites, so adding trailers adds their fields, and nothing but those totals is revealed.

Each site subtracts private noise from its weighted magnitudes, whose common divisor would otherwise
be its sample count.

The retry rule covers only the attempts that open their vector. So the metrics have a further mask
from the vector's self seed, and an attempt that ends with its trailer shows none.
"""

import itertools
import math
import os
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from fractions import Fraction

import numpy as np
from blake3 import blake3

from secagg.protocol.kernel import CHECKSUM_PRIME, SEED_BYTES, sum_wide_masks
from secagg.protocol.parameters import MIN_SAMPLE_SIZE
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.fixed_point import (
    convert_from_fixed_point,
    convert_to_fixed_point,
    draw_integer,
    get_magnitude_format,
)
from secagg.protocol.vector.metric_weights import METRIC_WEIGHT_BYTES, compute_metric_weight
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.signs import Signs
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
_SUM_CARRY_BYTES = 3
"""For the carry of a masked value, and for the sum of 2^16 of those."""
_BLINDED_FLAG_BYTES = 16
_FLAG_BLINDING_BYTES = 6
_MAGNITUDE_NOISE_BITS = 8
"""A site subtracts up to 2^-8 of each weighted magnitude, whose divisors would give its count."""
MAGNITUDE_UNCERTAINTY = 1 + 2.0 ** (1 - _MAGNITUDE_NOISE_BITS)
"""Times a magnitude of `Totals`, it gives an upper bound."""
_MAGNITUDE_EXTRA_BITS = 16
"""Fraction bits that leave room for the noise of the smallest magnitude."""


@dataclass(frozen=True, repr=False)
class Totals:
    sample_count: int
    vector_checksum: int
    magnitudes: tuple[float, ...]
    """For each tensor, a lower bound of the weighted mean of `max|update|`; 0 only if that is."""
    changed_site_count: int
    """The sites that changed any value of the model."""
    changed_site_counts: tuple[int, ...]
    """The same for each tensor."""
    signs: tuple[Signs, ...]
    """For each tensor, the signs that any site's trained values have."""
    plane_counters: tuple[int, ...] = ()
    """The survivors by the bits that they dropped, if the plan has bit planes; see `bit_planes`."""
    masked_metrics: int = 0
    """For `TrailerFormat.unmask_metrics`."""


def sum_trailer_masks(trailer_size: int, seeds: MaskSeeds) -> int:
    """Return the signed sum of the masks of a trailer of `trailer_size` bytes, modulo its range."""
    added, subtracted = (
        sum_wide_masks(trailer_size // 4, MASK_WORD_OFFSET, joined_seeds)
        for joined_seeds in (seeds.added, seeds.subtracted)
    )
    return (added - subtracted) % (1 << 8 * trailer_size)


class TrailerFormat:
    """Fields: sample count, magnitudes, change counters, metrics, signs and two checksums.

    The counters of the bit planes, if there are any, precede the checksums.
    """

    def __init__(
        self, base: Model, metric_names: Sequence[str], seed: bytes, *, plane_counter_count: int = 0
    ) -> None:
        self._plane_counter_count = plane_counter_count
        formats = [
            (fraction_bits + _MAGNITUDE_EXTRA_BITS, integer_bits)
            for fraction_bits, integer_bits in map(get_magnitude_format, base.tensors)
        ]
        self._fraction_bits = [fraction_bits for fraction_bits, _ in formats]
        self._metric_names, self._seed = metric_names, seed
        self._metric_widths = _METRIC_WIDTHS * len(metric_names)
        # The mask is added without a modulus, so it must be longer than what it hides.
        self._metric_mask_size = sum(self._metric_widths) + _BLINDING_BYTES if metric_names else 0
        self._widths = [
            _COUNT_BYTES,
            *(math.ceil(sum(bit_counts) / 8) + _COUNT_BYTES for bit_counts in formats),
            *[_FLAG_BYTES] * (1 + len(formats)),
            *[self._metric_mask_size + _SUM_CARRY_BYTES] * bool(metric_names),
            *[_BLINDED_FLAG_BYTES] * (len(Signs) * len(formats)),
            *[_FLAG_BYTES] * plane_counter_count,
            _CHECKSUM_BYTES,
            _CHECKSUM_BYTES,
        ]
        self.size = 4 * math.ceil(sum(self._widths) / 4)

    def encode_update(
        self,
        update: Update,
        vector_checksum: int,
        *,
        group_key: bytes,
        self_seed: bytes,
        plane_counter_indexes: Collection[int] = (),
    ) -> int:
        fields = [update.sample_count]
        for magnitude, fraction_bits in zip(update.magnitudes, self._fraction_bits, strict=True):
            value = update.sample_count * convert_to_fixed_point(magnitude, fraction_bits)
            fields.append(value - draw_integer(value >> _MAGNITUDE_NOISE_BITS))
        fields += (int(any(update.magnitudes)), *(int(item > 0) for item in update.magnitudes))
        if self._metric_names:
            fields.append(
                self._encode_metrics(update, group_key) + self._sum_metric_masks(self_seed)
            )
        fields += (_blind_flag(sign in signs) for signs in update.signs for sign in Signs)
        fields += (int(item in plane_counter_indexes) for item in range(self._plane_counter_count))
        return self._join_fields([*fields, _blind_checksum(vector_checksum)])

    def _encode_metrics(self, update: Update, group_key: bytes) -> int:
        fields: list[int] = []
        for index, name in enumerate(self._metric_names):
            metric = update.metrics.get(name, math.nan)
            if math.isfinite(metric):
                biased = round((Fraction(metric) + _METRIC_BIAS) * 2**_METRIC_FRACTION_BITS)
                weight = compute_metric_weight(update.sample_count, group_key, index)
                fields += (1, weight, weight * biased)
            else:
                fields += (0, 0, 0)
        return _pack_fields(fields, self._metric_widths)

    def _sum_metric_masks(self, self_seeds: bytes) -> int:
        hashers = (
            blake3(b"secagg/5/metric-mask\0" + self_seeds[start : start + SEED_BYTES])
            for start in range(0, len(self_seeds), SEED_BYTES)
        )
        return sum(
            int.from_bytes(item.digest(self._metric_mask_size), "little") for item in hashers
        )

    def unmask_metrics(self, totals: Totals, self_seeds: bytes) -> dict[str, float] | None:
        """Return the means, or None unless `self_seeds` are the joined ones of all survivors.

        A metric is omitted if so few sites report it that its mean would expose one.
        """
        if not self._metric_names:
            return {}
        packed, size = (
            totals.masked_metrics - self._sum_metric_masks(self_seeds),
            sum(self._metric_widths),
        )
        if not 0 <= packed < 1 << 8 * size:
            return None
        fields = iter(_unpack_fields(packed.to_bytes(size, "little"), self._metric_widths))
        metrics = {}
        for name in self._metric_names:
            site_count, weight, total = itertools.islice(fields, len(_METRIC_WIDTHS))
            if site_count >= MIN_SAMPLE_SIZE and weight:
                mean = Fraction(total, weight << _METRIC_FRACTION_BITS) - _METRIC_BIAS
                metrics[name] = float(mean)
        return metrics

    def mask_trailer(self, trailer: int, seeds: MaskSeeds) -> bytes:
        return self.to_bytes(self.apply_masks(trailer, seeds))

    def apply_masks(self, trailer: int, seeds: MaskSeeds) -> int:
        return trailer + sum_trailer_masks(self.size, seeds)

    def to_bytes(self, trailer: int) -> bytes:
        """Reduce modulo 2^(8 * size)."""
        return (trailer & ((1 << 8 * self.size) - 1)).to_bytes(self.size, "little")

    def decode_totals(self, data: BytesLike) -> Totals | None:
        """Return the totals of an unmasked sum, or None if the trailer's checksum differs."""
        fields = _unpack_fields(data, self._widths)
        checksum = fields.pop()
        sample_count = fields[0]
        if checksum % CHECKSUM_PRIME != self._compute_checksum(fields) or sample_count < 1:
            return None
        magnitudes = tuple(
            convert_from_fixed_point(total, sample_count << fraction_bits)
            for total, fraction_bits in zip(fields[1:], self._fraction_bits, strict=False)
        )
        remaining = iter(fields[1 + len(magnitudes) :])
        changed_site_count, *changed_site_counts = itertools.islice(remaining, 1 + len(magnitudes))
        masked_metrics = next(remaining) if self._metric_names else 0
        signs = tuple(
            Signs(sum(sign.value for sign in Signs if _read_flag(remaining))) for _ in magnitudes
        )
        return Totals(
            sample_count=sample_count,
            vector_checksum=fields[-1] % CHECKSUM_PRIME,
            magnitudes=magnitudes,
            changed_site_count=changed_site_count,
            changed_site_counts=tuple(changed_site_counts),
            masked_metrics=masked_metrics,
            signs=signs,
            plane_counters=tuple(itertools.islice(remaining, self._plane_counter_count)),
        )

    def _compute_checksum(self, fields: Sequence[int]) -> int:
        coefficients = _expand_integers(self._seed, len(fields))
        return (
            sum(c * value for c, value in zip(coefficients, fields, strict=True)) % CHECKSUM_PRIME
        )

    def _join_fields(self, fields: list[int]) -> int:
        values = [*fields, _blind_checksum(self._compute_checksum(fields))]
        return _pack_fields(values, self._widths)


def _pack_fields(values: Sequence[int], widths: Sequence[int]) -> int:
    parts = (value.to_bytes(width, "little") for value, width in zip(values, widths, strict=True))
    return int.from_bytes(b"".join(parts), "little")


def _unpack_fields(data: BytesLike, widths: Sequence[int]) -> list[int]:
    ranges = itertools.pairwise(itertools.accumulate(widths, initial=0))
    return [int.from_bytes(data[start:stop], "little") for start, stop in ranges]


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


def _expand_integers(seed: bytes, count: int) -> list[int]:
    integers: list[int] = np.frombuffer(blake3(seed).digest(8 * count), dtype="<u8").tolist()
    return integers
