"""The integer scale of a private sum, which every site derives from the signed policy alone.

Values are rounded on a fine grid, so that the rounding adds almost nothing to the sensitivity, and
a word holds the sum even if every site puts its whole clip norm into one value. After masking, a
site rounds away the bits that lie below its noise. That is a function of its masked upload, so it
cannot reveal more than the upload would have.
"""

import math
from dataclasses import dataclass
from typing import Self

from secagg.protocol.membership import Policy

NOISE_DEVIATIONS = 10
"""The room for the noise in a word and in an error bound. One value in 10^23 exceeds it."""
_WORD_RANGE = 2**31
_ARITHMETIC_MARGIN = 2
"""In steps: more than the floating-point error of a norm and of the scaling."""


@dataclass(frozen=True)
class PrivateScale:
    clip_norm: float
    weight_cap: int | None
    sensitivity: int
    """In steps: the Euclidean norm that no site's integers exceed."""
    deviation: float
    """In steps: that of one site's noise. The honest survivors' sum has at least the signed one."""
    step: float
    dropped_bits: int
    """Dropping them adds at most 2% to the variance of the noise."""

    @classmethod
    def from_policy(
        cls, policy: Policy, parameter_count: int, sum_range: int = _WORD_RANGE
    ) -> Self | None:
        """Return None unless the policy requires differential privacy. `sum_range` is in steps."""
        if policy.dp_clip_norm is None or policy.dp_noise_multiplier is None:
            return None
        honest_count = policy.min_survivors - policy.max_colluding_sites
        site_noise = policy.dp_noise_multiplier / math.sqrt(honest_count)
        size = policy.sample_size
        # In clip norms: the updates, the noise, and the worst case of the dropped bits.
        max_sum = size + NOISE_DEVIATIONS * math.sqrt(size) * site_noise + size * site_noise / 4
        sensitivity = int(sum_range / max_sum)
        deviation = site_noise * sensitivity
        # Rounding moves each value by at most half a step.
        rounding_norm = math.isqrt(parameter_count) // 2 + 1
        return cls(
            clip_norm=policy.dp_clip_norm,
            weight_cap=policy.dp_weight_cap,
            sensitivity=sensitivity,
            deviation=deviation,
            step=policy.dp_clip_norm / (sensitivity - rounding_norm - _ARITHMETIC_MARGIN),
            dropped_bits=int(deviation / 2).bit_length() - 1,
        )

    def get_weight(self, sample_count: int) -> float:
        return 1.0 if self.weight_cap is None else min(sample_count / self.weight_cap, 1.0)

    def get_mean_deviation(self, survivor_count: int) -> float:
        """Return the standard deviation of the noise in each value of the average."""
        variance = self.deviation**2 + 4.0**self.dropped_bits / 12
        return math.sqrt(variance / survivor_count) * self.step
