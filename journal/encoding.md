# Encoding: 1e-5 accuracy and 100-fold headroom in 32 bits

## Problem

Weights span 2,000 to 1,000,000 samples, update sizes are unknown and change between rounds, and the
coordinator may not see any single value. Clipping gives a wrong mean without an error. Of 32 bits,
the sign takes 1 and the headroom 6.7, and an error of 1e-5 M needs 16.6. That leaves 7.7 bits, about
200 steps, for the rounding errors of 600 sites, whose worst case is 300 steps even with plain rounding.

Unless stated, figures are for 600 sites, 65,536 float32 values, Gaussian updates and one seed, with
the production encoder and decoder and one part replaced. Errors are multiples of M, as defined in
docs/encoding.md. Times are CPU time on one core of a loaded AMD EPYC.

## Rounding offsets

These public offsets leaked, and private ones replaced them: see [protocol-review.md](protocol-review.md).

Sites with equal updates and weights make equal rounding errors, which add linearly. Each position
adds `frac((position + 1) * golden ratio) - 0.5` before rounding.

| Updates | Plain rounding: largest error | With offsets | With offsets, 400 survivors |
| --- | --- | --- | --- |
| Independent | 2.0e-6 | 1.7e-6 | 2.3e-6 |
| Identical | **1.5e-5, misses the floor** | 4.0e-7 | 1.4e-6 |

Offsets cost one addition, keep zero at zero, and need no random stream, which stochastic rounding
would have to reproduce on a resume. They have a price: after dropouts the remaining offsets do not
cancel, which shifted all values by -2.2e-7 with 400 survivors. The factor 1.3 in the noise covers it.
They also double the worst-case bound.

## Steps with 4 significant bits

A power of two can be twice the ideal step; 4 bits, 1.125 times. With 115 uploads at 26 bits, the most
that the budget allows, 4,096 values, and eight update scales spread over one octave:

| Step | Rounds aborted for resolution | Standard deviation in the others |
| --- | --- | --- |
| Power of two | 2 of 8 | 1.2e-5 to 1.6e-5 |
| 4 significant bits | 0 of 8 | 1.1e-5 to 1.3e-5 |

The abort repeats on every retry, because the retry computes the same step. More bits would disclose
more about the totals to sites.

**Mistake:** integer tensors first kept powers of two at every size, for exactness. That matters only
up to a step of 1. A counter that changed by 1.2e9 under narrow uploads aborted in just this way.

## Abort rather than publish below the floor

The step comes from the previous round. If the total sample count falls, the same noise is divided by
less (4,096 values):

| Count falls by | Largest error without the check | With the check |
| --- | --- | --- |
| 2 | 3.2e-6 | published |
| 4 | 5.4e-6 | published |
| 10 | 1.3e-5 | abort |
| 100 | 1.4e-4 | abort |

No checksum notices this, because the sum is right. The trailer gives the true totals, so the retry
succeeds, and sites do not train again.

**Mistake:** the narrow budget of 0.65e-4 forgot the delta's own rounding, up to a quarter more. With
the budget full and a third of the other sites dropped, rounds aborted. The delta now becomes 16 times
finer in that case.

## Narrow uploads for slow sites, or one narrower modulus

A slow site masks at 32 bits and then rounds its low bits away. With 60 slow sites of 600:

| Design | Bits, slow site | Mean bits | Headroom | Largest error |
| --- | --- | --- | --- | --- |
| No narrowing | 32 | 32 | 104 | 1.7e-6 |
| **Narrowing after masking** | **26** | 31.4 | 104 | 3.7e-5 |
| One modulus of 28 bits | 28 | 28 | 104 | 2.8e-5 |
| One modulus of 27 bits | 27 | 27 | 104 | 5.5e-5 |
| One modulus of 26 bits | 26 | 26 | 104 | 1.3e-4, misses the floor |
| One modulus of 26 bits, less headroom | 26 | 26 | 26 | 2.8e-5 |

The slowest link sets the round time, so its bits count. The gain is smaller than it first looks: one
bit against the best common modulus that meets the floor with full headroom, which would also save the
coordinator 14% of its ingress. The gain grows as slow sites get fewer (a single one sends 22 bits, at
3.7e-5), and a round without slow sites keeps 1e-5. `modulus_bits` remains for the other trade.

**Mistake:** `(w + half) >> d` looks unbiased, but on integers it rounds ties upward, by half a step on
average. Every test of the largest error passed; a test of the mean did not.

| Narrow sites | Mean error, before | After subtracting half a step a site | Largest error, before and after |
| --- | --- | --- | --- |
| 60 at 26 bits | 1.6e-6 | 4.2e-8 | 3.8e-5, 3.7e-5 |
| 600 at 28 bits | 1.5e-5 | 3.5e-8 | 4.5e-5, 2.8e-5 |

The bias had the same sign for every value in every round, so it would have accumulated in the model.

## The trailer is one integer

Wide values could be split into limbs and summed like the vector. The limb sums then show how often
each limb carried, which the total does not. Exhaustively, for three sites with uniform 8-bit values:
the total has 9.04 bits of entropy, and the sums of two 4-bit limbs have 10.07. The extra bit is about
single sites. One big integer carries across the whole field, so only the total is left.

**Mistake:** the two checksums had the same flaw. They were residues modulo p, summed as integers, so
the quotient of the total by p depended on single sites' values. Each site now adds a random multiple
of p, for 32 more bytes an upload.

## Share digests, not error-correcting decoding

Shamir shares are a Reed-Solomon code, which corrects (k - t) / 2 wrong shares among k. With 143 of
255 as the threshold and a third of the members gone, 170 answers correct 13, fewer than the 30
colluders allowed. An 8-byte digest of each share turns errors into erasures: 170 answers survive 27,
and any t correct shares suffice. The decoder was not built; this comparison is arithmetic.

The digests add 15% to a bundle (60 bytes an entry instead of 52) and are read only after a
commitment fails. For 600 secrets and 143 members, interpolation takes 2.3 ms, and checking all
digests 73 ms.

## Delta compression

| Coder, bits a value | Default delta | Coarse delta |
| --- | --- | --- |
| Entropy of a Gaussian with the same variance | 16.60 | 9.43 |
| **Zigzag, byte planes, zstd level 1** | **17.35** | **9.89** |
| Fixed width | 18 | 11 |
| int32 array, zstd level 1 | 21.91 | 13.09 |
| int32 array, zstd level 19 | 21.71 | 11.70 |
| The float32 model, zstd level 1 | 23.65 | 18.49 |

Byte planes are within 5% of the entropy, at 137 and 219 million values a second. A range coder could
save at most the remaining 0.75 and 0.46 bits, and would be one more format for other languages.
Gaussian data flatters the fixed width, which one outlier would widen for a whole block. Real
gradients were not measured here.

## The floor's edge cases, measured errors and the hidden total

- If every site within the outlier limits returns a floating-point tensor as nonnegative, its values are also within 1%
  from 1e-12 M up, and within 1e-14 M below that, as far as the dtype's range allows.
- An integer or Boolean value is the mean, rounded to even within the dtype. That is exact if the tensor's error bound
  is 0. Otherwise the mean has an error of 1e-5 M before it is rounded, or 2^-12 if that is more. Slow links do not
  change this, and `tolerance` can only lower the first figure.

A value that no survivor changed keeps its bytes, except one in 10^15 under narrow uploads. A tensor that every survivor
returns as wholly positive, negative, nonnegative or nonpositive is published so. Where noise would cross zero, the
value is within the floor but has no correct digit.

The floor is statistical: it allows for six standard deviations of rounding noise. The manifest states the worst case
instead, rounded up to a power of two. Its `tensor_error_bounds` omit the final rounding to the dtype, which adds one
ulp, and its `error_bound` covers the whole model with that rounding. Rounding an integer adds up to 0.5 to either.

`python -m tests.protocol.measure_encoding` prints this seeded table, for 600 sites with 2,000 to 1,000,000 samples and
Gaussian updates of 65,536 float32 values. Errors are multiples of M, and sizes are bits a value.

| Case | Largest error | Standard deviation | `error_bound` | Upload | Narrow upload | Delta |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 3.2e-06 | 7.3e-07 | 4.3e-05 | 25 | 25.0 | 15.7 |
| 400 survivors | 3.7e-06 | 8.2e-07 | 4.3e-05 | 25 | 25.0 | 16.1 |
| Identical updates | 3.5e-06 | 7.2e-07 | 4.0e-05 | 25 | 25.0 | 19.4 |
| 60 narrow uploads | 4.7e-05 | 2.0e-05 | 1.7e-04 | 25 | 20.2 | 10.1 |
| 60 narrow uploads, coarse delta | 8.2e-05 | 4.0e-05 | 1.7e-04 | 25 | 20.2 | 9.6 |
| 600 narrow uploads | 2.3e-05 | 5.8e-06 | 3.4e-04 | 22 | 22.0 | 12.6 |
| 600 narrow uploads, coarse delta | 8.1e-05 | 3.7e-05 | 6.8e-04 | 22 | 22.0 | 9.7 |
| 60 narrow uploads, coarse delta, `tolerance = 0.001` | 8.0e-04 | 4.0e-04 | 2.7e-03 | 22 | 16.9 | 5.6 |
| 60 narrow uploads, coarse delta, `tolerance = 0.01` | 8.4e-03 | 4.0e-03 | 2.2e-02 | 19 | 13.6 | 2.4 |

Survivor sets are public, so two exact totals that differ by one site would give every reader that site's sample count.
A version therefore omits the total, and whatever would give it exactly.

The means would be multiples of the step divided by the total. So the decoder adds a secret **dither**, a random offset
within half a step, to each nonzero floating-point value. Its seed is the sum's checksum, which no site sees and every
leader derives alike. Metrics are rounded to 7 significant digits, and error bounds and delta steps more coarsely. A
wide float64 tensor can still give the total as a denominator, if the sites return small integers in it.

The coordinator knows the total, but not that of one metric's reporters, which could be one site's count. Sites multiply
a metric's weights by a factor from their group key, which cancels in the mean, and add noise that changes the mean by
at most 2^-52 of the values' range. The threat model says what remains visible.
