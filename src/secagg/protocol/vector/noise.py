"""The rounding error of a sum, in steps.

A site adds a private uniform offset before rounding, so the errors of sites are independent even
for equal values. Their variance is 2/12 on average, 0 for an integral value and 3/12 for a tie. A
narrow site that drops d bits adds 4^d / 12, and the decoder's dither of width w adds w^2 / 12. The
dither is 2^d steps wide if every survivor drops d bits, and otherwise one. For s sites:

    deviation   = sqrt((2 * s + sum of 4^d over narrow sites + w^2) / 12)
    worst noise = s + sum of 2^(d - 1) over narrow sites + w / 2
    noise       = min(6 * deviation, worst noise)
    dead zone   = min(8 * deviation, worst noise) if a site drops bits, else 0

A mean within the dead zone keeps its bytes.

With bit planes, a few sites may drop far more bits than the rest, and their worst noise is less
than their share of the deviations. The noise and the dead zone are then the worst noise of the
sites that drop the most, plus 6 or 8 deviations of the rest, at the split that gives the least.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace

_NOISE_DEVIATIONS = 6.0
_DEAD_ZONE_DEVIATIONS = 8.0


@dataclass(frozen=True)
class Noise:
    expected: float
    """The error, with the decoder's dither, that about one value in 500 million exceeds."""
    bound: float
    """The error that no value exceeds."""
    dead_zone: float
    """The decoded size that a value which no site changed exceeds once in 10^15.

    A narrow site rounds after masking, so only narrow uploads put noise on such a value.
    """
    bias: float
    """The mean error: each narrow site rounds its ties upward."""
    dither_width: int
    """The period of the sum's possible values, which the dither must span."""

    @property
    def total(self) -> float:
        """`expected` with the dead zone, or with the rounding to the delta's grid."""
        return self.expected + max(self.dead_zone, self.expected / 4)


def compute_noise(site_counts_by_dropped_bits: Mapping[int, int]) -> Noise:
    counts = {bits: count for bits, count in site_counts_by_dropped_bits.items() if count}
    narrow_counts = {bits: count for bits, count in counts.items() if bits}
    site_count, dither_width = sum(counts.values()), 1 << min(counts)
    narrow_variance = sum(count * 4**bits for bits, count in narrow_counts.items())
    deviation = math.sqrt((2 * site_count + narrow_variance + dither_width**2) / 12)
    narrow_bound = sum(count * 2**bits for bits, count in narrow_counts.items()) / 2
    bound = site_count + narrow_bound + dither_width / 2
    return Noise(
        expected=min(_NOISE_DEVIATIONS * deviation, bound),
        bound=bound,
        dead_zone=min(_DEAD_ZONE_DEVIATIONS * deviation, bound) if narrow_counts else 0.0,
        bias=sum(narrow_counts.values()) / 2,
        dither_width=dither_width,
    )


def compute_truncation_noise(site_counts_by_dropped_bits: Mapping[int, int]) -> Noise:
    """Like `compute_noise`, for uploads with bit planes."""
    noise, counts = compute_noise(site_counts_by_dropped_bits), site_counts_by_dropped_bits
    narrow_counts = sorted((bits, count) for bits, count in counts.items() if bits and count)
    expected, dead_zone = noise.expected, noise.dead_zone
    variance = 2 * sum(counts.values()) + noise.dither_width**2
    worst_noise = sum(count * 2**bits for bits, count in narrow_counts) / 2
    for bits, count in narrow_counts:
        deviation = math.sqrt(variance / 12)
        expected = min(expected, worst_noise + _NOISE_DEVIATIONS * deviation)
        dead_zone = min(dead_zone, worst_noise + _DEAD_ZONE_DEVIATIONS * deviation)
        variance += count * 4**bits
        worst_noise -= count * 2**bits / 2
    bias = -sum(count * (2**bits - 1) for bits, count in narrow_counts) / 2
    return replace(noise, expected=expected, dead_zone=dead_zone, bias=bias)
