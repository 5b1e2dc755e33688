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
