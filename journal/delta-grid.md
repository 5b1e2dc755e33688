# A floor for each value, and deltas that follow from the models

## Problems

1. **A large constant erased a tensor's update.** The step was never finer than an eighth of the ulp of
   the tensor's *largest* value. With -1e9 in one row of a float32 tensor, as CRF layers have, changes
   of 0.004 in the other rows were published as 0. Every oracle but the demo's allowed the same ulp, so
   no test could see it.
2. **The delta said more than the model.** A version was `base + q * step`, rounded to the dtype, and
   the delta held q. For 16-bit types q resolved a 500th of an ulp. Among three or four sites, one of
   them recovered 95% to 100% of the others' larger changes from it, and 3% to 13% from the model.
3. **Deltas could not be merged.** Each was relative to its own base and rounded on top of it, so a site
   that was four versions behind needed four deltas, or the model.

## The floor

| Option | Result |
| --- | --- |
| Ignore the dtype | Correct. But a bfloat16 tensor near 1.0 that one site changes by one ulp has a tiny M, and the next round's M can be 1,000 times larger, which aborts. |
| **Use the smallest absolute value's ulp** | Valid for every value, and keeps that headroom where all values are large. Chosen. |

These two were reasoned, not measured. A dense tensor has values near zero, so it now gets no spare
range from its dtype.

**Mistake:** every unchanged tensor was at first planned as if its M were a quarter of the median, with
the full headroom above that. A bias before batch normalization changes by a few ulps in some rounds and
not at all in others. That step could not resolve its small values, so the PyTorch example aborted, and
would have after every unchanged round. An unchanged tensor now keeps its last nonzero M, and one that
never changed gets a range of only 4 times the median. That left one abort in 40 runs of the example, for a
first change below one ulp of every value; such a tensor is now copied.

The bound of each tensor omits the rounding to the dtype; with it, the CRF tensor's bound would be 64.
Measuring the actual rounding error would be tighter, but for a scalar it discloses the part of the mean
that the dtype hid. The bounds are exponents in two compressed byte planes: under 4 kB for 4,096
tensors with sizes over six decades, where an array of floats takes 36 kB in every manifest.

## The delta

| Option | Against problem 2 | Against problem 3 |
| --- | --- | --- |
| Make the step an eighth of an ulp | Still finer than the model, and brings problem 1 back | No |
| Keep the format, and recompute q from the rounded model | Yes, but 15 bits a value remain | No |
| **Round the new value to an absolute grid, and code distances between grid indexes** | Yes, by construction: the encoder is given only the two models and the step | Yes: each value lies on the grid of the version that last changed it |

Only the last was built. The grid is multiples of the step up to 2^m steps, and the dtype's own values
beyond, so that no two indexes share a value. A value on no listed grid is coded by its raw bits, which
makes the codec exact for any two models, including those of format version 1.

| Delta bits a value; 4 sites, weights of 0.02, updates of 3e-4 | Before | After |
| --- | --- | --- |
| bfloat16 | 15.2 | 5.2 |
| float16 | 15.3 | 8.6 |
| float32 | 21.3 | 20.4 |

| Versions spanned, with slow links | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| The simulator's updates | 12.9 | 13.4 | 13.9 | 14.4 |
| The forecaster's | 4.5 | 5.9 | 7.3 | 8.6 |
| Adam, at the end of a decay | 10.6 | 11.7 | 13.4 | 15.7 |

At 20M parameters, decoding a round without slow links went from 0.3 to 0.55 core-seconds, and applying
a delta from between 0.11 and 0.18 to about 0.2. Both were measured on a loaded AMD EPYC.

## What did not work

- **"Unchanged" as distance 0.** A base value is usually off the new grid, so "unchanged" and "moved to
  the nearest grid value" differ, and merging them doubles the rounding error. Code 0 is reserved instead.
  That leaves one distance without a code (from 2 to -2 in float16); it falls back to raw bits.
- **Four-bit steps for float64.** Above 2^51 steps, the division that finds an index rounds to halves, and
  the tie can go to the wrong neighbor. Float64 steps are powers of two.
- **Six-bit steps** saved 0.05 bits a value, and were reverted: they show sampled sites each M, and so
  the total sample count, four times as precisely.
- **A dead zone equal to the noise** keeps untouched values untouched under narrow uploads, but makes the
  step proportional to 1 / W, and many tensors' steps then locate W far within their own rounding. W is
  rounded first.
