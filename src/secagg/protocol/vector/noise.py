"""The rounding error of a sum, in steps. `dropped_bits` has one entry for each site in it."""

import math
from collections.abc import Sequence

_NOISE_DEVIATIONS = 6.0
_ROTATED_BOUND_DEVIATIONS = 12.0


def get_worst_noise(dropped_bits: Sequence[int]) -> float:
    """Return the bound, in steps, of the summed rounding errors of sites with `dropped_bits`."""
    return len(dropped_bits) + sum(2.0 ** (bits - 1) for bits in dropped_bits if bits)


def get_narrowing_bias(dropped_bits: Sequence[int]) -> float:
    """Return the mean, in steps, of the summed errors: each narrow site rounds its ties upward."""
    return sum(bits > 0 for bits in dropped_bits) / 2


def get_dither_width(dropped_bits: Sequence[int]) -> int:
    """Return the period, in steps, of the sum's possible values, which the dither must span."""
    return 1 << min(dropped_bits)


def _get_noise_variance(dropped_bits: Sequence[int]) -> float:
    return (2 * len(dropped_bits) + sum(4.0**bits for bits in dropped_bits if bits)) / 12


def get_expected_noise(dropped_bits: Sequence[int]) -> float:
    """Return the error, in steps, that about one value in 500 million exceeds."""
    deviation = math.sqrt(_get_noise_variance(dropped_bits))
    return min(get_worst_noise(dropped_bits), _NOISE_DEVIATIONS * deviation)


def get_decoded_noise(dropped_bits: Sequence[int], *, is_rotated: bool) -> float:
    """The same with the dither. A rotation makes the noise Gaussian, however few the sites."""
    dither_width = get_dither_width(dropped_bits)
    noise = _NOISE_DEVIATIONS * math.sqrt(_get_noise_variance(dropped_bits) + dither_width**2 / 12)
    return noise if is_rotated else min(noise, get_worst_noise(dropped_bits) + dither_width / 2)


def get_noise_bound(dropped_bits: Sequence[int], *, is_rotated: bool) -> float:
    """A rotated value exceeds its bound with a probability below 2^-100."""
    dither_width = get_dither_width(dropped_bits)
    if not is_rotated:
        return get_worst_noise(dropped_bits) + dither_width / 2
    # Every term is sub-Gaussian: a site's rounding with the variance 3/12 of a tie.
    variance = _get_noise_variance(dropped_bits) + (len(dropped_bits) + dither_width**2) / 12
    return _ROTATED_BOUND_DEVIATIONS * math.sqrt(variance)
