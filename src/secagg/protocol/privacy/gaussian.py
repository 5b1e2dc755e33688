"""A rejection sampler for the discrete Gaussian, whose randomness is an AES-CTR keystream.

A table proposes a bucket of consecutive integers, and the candidate is uniform within it. Both
choices have exact probabilities. The acceptance test then corrects them to exp(-x^2 / 2 sigma^2).
Only that test uses floating-point arithmetic, and it never compares with a probability below 1/e.
So each integer within 13 deviations has its exact probability up to a relative error of 2^-40.
The table ends just beyond, and the omitted integers together have less than 2^-125.
"""

import math
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.kernel import add_masks

MIN_DEVIATION = 8.0
_TAIL_DEVIATIONS = 13
_SLOT_BITS = 14
_BUCKETS_PER_DEVIATION = 8
"""At least this many. About 9 of 10 candidates are then accepted."""
_BATCH_SIZE = 2**15
"""The arrays of one batch fit in the processor's cache."""
_UNIFORM_BITS = 53


class _Keystream:
    def __init__(self, seed: bytes) -> None:
        self._seed = seed
        self._word_offset = 0

    def read_integers(self, count: int) -> NDArray[np.int64]:
        words = np.zeros(2 * count, np.uint32)
        add_masks(words, self._word_offset, self._seed, b"")
        self._word_offset += len(words)
        return words.view(np.int64)

    def draw_flags(self, exponents: NDArray[np.float64]) -> NDArray[np.bool_]:
        """Return independent flags that are true with the probabilities exp(-exponents)."""
        thresholds = np.exp(-np.minimum(exponents, 1.0))
        thresholds *= 2.0**_UNIFORM_BITS
        uniform = self.read_integers(len(exponents)) & (1 << _UNIFORM_BITS) - 1
        flags: NDArray[np.bool_] = uniform < thresholds
        if len(undecided := np.flatnonzero(flags & (exponents > 1))):
            flags[undecided] = self.draw_flags(exponents[undecided] - 1)
        return flags


class DiscreteGaussian:
    def __init__(self, deviation: float) -> None:
        if not MIN_DEVIATION <= deviation <= 2**40:
            raise ValueError(f"deviation={deviation}, expected {MIN_DEVIATION} to 2^40")
        self._scale = 0.5 / deviation**2
        self._width = 1 << int(deviation / _BUCKETS_PER_DEVIATION).bit_length() - 1
        half_count = math.ceil(_TAIL_DEVIATIONS * deviation / self._width) + 1
        starts = np.arange(-half_count, half_count) * self._width
        nearest = np.where(starts < 0, starts + self._width - 1, starts).astype(np.float64)
        min_exponents = nearest**2 * self._scale
        peaks = np.exp(-min_exponents)
        slot_count = 1 << _SLOT_BITS
        counts = 1 + (peaks / peaks.sum() * (slot_count - len(starts))).astype(np.int64)
        counts[half_count] += slot_count - counts.sum()
        # A bucket with more slots accepts fewer of its candidates, and no probability exceeds 1.
        corrections = np.log(counts)
        corrections -= (corrections + min_exponents).min()
        self._starts = np.repeat(starts, counts)
        self._corrections = np.repeat(corrections, counts)
        """Both are by slot."""

    def draw_samples(self, seed: bytes, count: int) -> NDArray[np.int64]:
        """The result depends only on the arguments. `seed` is a secret AES-128 key."""
        keystream, samples, filled_count = _Keystream(seed), np.empty(count, np.int64), 0
        while (missing_count := count - filled_count) > 0:
            bits = keystream.read_integers(min(_BATCH_SIZE, missing_count * 5 // 4 + 16))
            slots = bits & (1 << _SLOT_BITS) - 1
            candidates = bits >> _SLOT_BITS
            candidates &= self._width - 1
            candidates += self._starts[slots]
            exponents = candidates.astype(np.float64)
            exponents *= exponents
            exponents *= self._scale
            exponents += self._corrections[slots]
            accepted = candidates[keystream.draw_flags(exponents)][:missing_count]
            samples[filled_count : filled_count + len(accepted)] = accepted
            filled_count += len(accepted)
        return samples


create_sampler = lru_cache(maxsize=16)(DiscreteGaussian)
