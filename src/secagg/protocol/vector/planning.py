"""The encoding of a main run: steps, dropped bits and wide tensors."""

from collections.abc import Collection

import numpy as np

from secagg.protocol.settings import Settings
from secagg.protocol.vector import precision
from secagg.protocol.vector.encoding import Encoding, get_max_wide_shift
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.outliers import TypicalSizes
from secagg.protocol.vector.precision import Scales
from secagg.protocol.wire import pack_positions

_FIRST_WIDE_SHIFT = 18
"""More precision would only help to solve the total sample count from the means."""
_MAX_WIDE_MODEL_VALUES = 2**15
"""Their high words take 128 KiB, which adds little to a transfer's latency."""


def plan_encoding(
    base: Model,
    scales: Scales,
    settings: Settings,
    *,
    sample_size: int,
    participant_count: int,
    narrow_positions: Collection[int],
    follows_scale_abort: bool,
    typical_sizes: TypicalSizes,
    has_varying_sample: bool = False,
) -> Encoding:
    """`follows_scale_abort`: the last attempt ended with `update_scale_changed`.

    Uploads with only wide tensors may be too large for the sites that a run needs, so they are
    not requested again after any other abort.
    """
    modulus_bits, narrow_count = settings.modulus_bits, len(narrow_positions)
    wide_indexes = precision.select_small_tensors(base)
    # The total count of a small sample can change by more than a single word allows.
    is_wide_model = has_varying_sample and base.parameter_count <= _MAX_WIDE_MODEL_VALUES
    is_wide_retry = follows_scale_abort and scales.abort_count >= precision.MAX_SINGLE_WORD_ATTEMPTS
    if is_wide_model or is_wide_retry:
        wide_indexes = frozenset(range(len(base.tensors)))
    wide_shift = max_wide_shift = get_max_wide_shift(modulus_bits, sample_size)
    if not scales.abort_count:
        wide_shift = min(wide_shift, _FIRST_WIDE_SHIFT)
    bits = narrow_count and precision.get_max_dropped_bits(
        modulus_bits, sample_size, participant_count, narrow_count
    )
    dropped_bits = np.zeros(sample_size, dtype=np.uint8)
    dropped_bits[list(narrow_positions)] = bits
    steps = precision.plan_steps(
        base,
        scales,
        modulus_bits=modulus_bits,
        sample_size=sample_size,
        dropped_bits=[bits] * narrow_count + [0] * (participant_count - narrow_count),
        wide_indexes=wide_indexes,
        wide_shift=wide_shift,
    )
    return Encoding(
        modulus_bits=modulus_bits,
        steps=steps,
        dropped_bits=dropped_bits.tobytes(),
        metric_names=settings.metrics,
        wide=pack_positions(wide_indexes, len(base.tensors)),
        # The bits that the steps do not use are headroom.
        wide_shift=max_wide_shift if is_wide_model else wide_shift,
        max_size_limits=typical_sizes.limits,
        has_count_powers=typical_sizes.has_count_skew,
    )
