# A second word for small tensors and third attempts

## Problem

One word resolves about 300 to 1,800 times between "too small" and "too large". A variance of 0.01 beside one of
1e6 is below its noise. A head that a few sites train and the others only decay has magnitudes that differ by 1e6
and more between two samples, so no single step fits the next sample.

## Options

| Option | Result |
| --- | --- |
| Keep only the sign | No NaN, but the variances have no correct digit. Kept for large tensors. |
| Count the aborted attempt's M toward the floor | A weaker promise. Rejected. |
| Keep the sample for the retry | Not built: a head's only site can still drop out, and nearly equal sets meet the retry rule. |
| Small tensors in the trailer | Not built: the trailer is opened before the check for outliers. |
| **A high word that only counts the wraps of the ordinary word** | Masks, sums and checksum stay as they are. Chosen. |

Two summed limbs disclose their carries, as [encoding.md](encoding.md) found for the trailer. Each site therefore adds private
noise to its high word, as wide as the overlap of the two words allows. The hiding is statistical, and was not measured.

A first attempt spends the extra bits on accuracy alone, so the stated headroom is the same for all tensors.

**Mistake:** the layout joined a block's words with its high words, which are adjacent only in the last block. Every test had
its small tensors there. The promise check's model did not, and all its uploads failed their digest.

## What the property test showed

Random federations of 8 versions, with samples of 3 to 24, up to 40 heads, and jumps of up to 1e5:

| Design | Federations with a third abort in a row |
| --- | --- |
| 18 extra bits, steps centered on the last measurement | 13 of 120 |
| All available bits in a retry | 11 of 200 |
| The third attempt's range reaches from the published to the measured magnitude; a better least limit for tensors | 1 of 300 |

**Wrong guess:** that 18 bits were far more than any retry needs. Heads that start at zero and decay differed by 1e9.
Some failures of the first two rows began with a false `possible_outlier`; see [tensor-limits.md](tensor-limits.md).
The remaining failure had a factor of 1.5e10 between two samples. Of the other 2,397 versions, 1,413 took one attempt,
870 two and 114 three.

## Real batch normalization

Twelve sites, one of them slow, trained a PyTorch network on raw revenue and 63 flags for 5 versions, through the production
encoder and decoder in one process. With a revenue deviation of 1,000, every `running_var` was within 0.09% of the exact mean.
With 100,000, the flags' variances stayed positive but were up to 3.5 times too large. In both runs no attempt aborted, and a site
with a 1,000,000-fold learning rate was left out.

## Which tensors are wide in 0.4.0

Most tensors need at most 32 bits a value. Apart from retries, extreme skew or a fine `tolerance`, two kinds are
**wide**, and slow links narrow neither:

- The model's smallest tensors, such as normalization statistics, get far more precision than the floor, because their
  bytes cost little. They take about 50 bits a value at 4 sites, and 57 at 600.
- A nonnegative tensor with values near 0, such as Adam's second moment, takes about 74 and 84 bits to keep its relative
  accuracy. Averaging Adam's two moments with the weights therefore makes a slow site's upload about six times as large
  at 600 sites.

A nonnegative tensor whose values stay well above its updates costs nothing extra. One negative value at one site ends a
tensor's relative accuracy for that version, even if that site then drops out.
