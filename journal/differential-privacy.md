# Distributed differential privacy

## Problem

Exact sums over public survivor sets solve every count in 17 days. Only noise bounds that. The targets were 16 bits a parameter, and 2 s of a site's CPU at 20M.

## Fitting 16 bits

All figures are for 600 sites, of which 370 must supply the noise, and 20M values. Only the last option was built; the others are calculated.

| Option | Bits | Fault |
| --- | --- | --- |
| The paper's design: rotate, round on the upload's own grid, add noise | 16 | Rounding adds up to sqrt(d) / 2 = 2,236 steps to the norm, and 16 bits leave room for a sensitivity of only 3,686 / z steps. At z = 1 the noise grows by 26%, and above z = 1.65 nothing fits. A rare wrap would also fail the checksum. |
| The same on a finer grid | 18 to 20 | It needs a Hadamard transform of 20M values, and misses the target. |
| Add noise on a fine grid, and round coarsely before masking | About 10 with rotation | The rounded sum is no function of the noisy sum, so it needs a proof of its own. |
| **Round on a 32-bit grid, add noise, mask, and then drop the low bits** | 16 at z = 1, 13 at z = 8 | Chosen |

Dropping bits after masking is the existing narrow upload. It is a function of the masked upload, so the proof for 32 bits applies unchanged, and it adds at most 2% to the variance.
On the fine grid the clip norm is 3.4 million steps, so rounding to nearest costs 0.06% of it, and needs no conditional rounding. The word holds 600 clip norms in one value, so no rotation is needed and nothing wraps.

## The sampler

One site's deviation is about 179,000 z steps. The term tau of the paper's theorem on sums of discrete Gaussians is then far below any floating-point number.

- Skellam noise would need Poisson variates with a mean above 10^10, where the usual rejection test loses about five digits in `lgamma`. Not built.
- Inverting an exponential in floating point gives each integer a probability with a relative error near 10^-9. Not built.
- The table with rejection has exact proposals, and one upload takes 0.40 to 0.61 core-seconds with clipping and packing, so it needed no C.

## Decisions

- **New noise for each attempt, and a charge for each upload.** Reusing a noisy vector in a retry looks free, but two sums that differ by that site would then show it with 1/370 of the variance.
- **The divisor is the number of survivors,** which is public. A noisy sum of weights would cost budget, and `server_learning_rate` undoes the shrinkage.
- **Sites enforce a signed rho.** `dp-accounting` needs SciPy and pins `attrs`, so only the authority and the report use it.
- **The report is an empty bundle.** The phase still fixes who masks with whom, and applies the retry rule.
- The trailer is the same at every site. A site refuses limits, and `max_update_norm` is excluded, because either would give a bit about its update.
- **A failed trainer uploads zeros with noise.** The first version withdrew, and the review showed that a crafted model then reads one exact bit for each attempt, at no cost.
  The price is that the operator cannot see such a site. A retry also no longer trains again after an update of zeros, because its delay answered the guarantee's own question.
- No tensor is kept positive. A rule from the base's signs would silently stop a scalar that must cross zero.

[Sums and evaluations](task-privacy.md) use the same mechanism.
