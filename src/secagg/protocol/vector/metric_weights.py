"""The weights of a metric's mean, whose sum does not give the reporters' total sample count.

That total is one site's count if one site reports the metric, and gives it if one site omits it.
"""

import math
import os
import struct

from blake3 import blake3

METRIC_WEIGHT_BYTES = 168
"""Four factors below 2^319, a count up to 2^48 with its noise, and 2^16 sites."""
_FACTOR_COUNT = 4
"""A single factor's distribution has edges, which the sums of many runs would locate."""
_FACTOR_FORMAT = struct.Struct("<QB")
_NOISE_SHIFT = 52
"""The precision of float64. More noise would change a mean whose terms nearly cancel."""


def compute_metric_weight(sample_count: int, group_key: bytes, metric_index: int) -> int:
    """Multiply by a secret factor that all sites share, and add private noise.

    Without the noise, the total would be the denominator of the exact mean.
    """
    hasher = blake3(b"secagg/1/metric-factor\0" + group_key + struct.pack("<I", metric_index))
    factors = _FACTOR_FORMAT.iter_unpack(hasher.digest(_FACTOR_COUNT * _FACTOR_FORMAT.size))
    weight: int = sample_count * math.prod((word | 2**63) << shift for word, shift in factors)
    noise = int.from_bytes(os.urandom(METRIC_WEIGHT_BYTES), "little")
    return weight + (weight * noise >> 8 * METRIC_WEIGHT_BYTES + _NOISE_SHIFT)
