# Keeping one absurd site out of the sum

## Problem

One of 12 sites that returned an update 1e30 times too large cost one abort; the retry then adopted its
scale and published weights of 3e26. One of 32 sites that returned a Unix time as its count made each
version equal its private update. The coordinator sees only sums, so it cannot inspect a site.

The target: 10,000 times the typical size is never published, a 6,000-fold count is always counted.
That leaves 0.74 bits between the two.

## Options for the typical size

| Option | Result |
| --- | --- |
| The weighted magnitudes that the trailer already had | The outlier is the mean. |
| A summed histogram of logarithms | Gives the median, but the top bin is the largest site's count. |
| Sum of logarithms | First design. One update of 1e-40 lowers the mean of 10 sites 10,000-fold, so every healthy site is an outlier and training stops. |
| Logarithms with a floor that the coordinator sends | Needed a second rule to raise the floor after mass withdrawals. The review found two loops in it (4 of 10 withdrawing; a float64 outlier of 1e300 that set the floor above everyone). A lying coordinator could also put the floor just below the largest site. |
| **Sum of eighth roots** | A tiny value contributes 0, which is bounded: 2.3-fold at 10 sites. A huge one is removed by a leave-one-out formula. No floor, no second rule. |
| Sixteenth roots | Closer to the geometric mean (1.1 against 1.22 times it for the alliance's counts), but one tiny update among 3 sites leaves a limit of 3.8 instead of 97 typical sizes. |

The size is the Euclidean norm, not the largest change that the trailer had: dense noise 10,000 times
the norm of a sparse update has a largest value only about 50 times as large.

## When to check

A site can compare itself with the previous run's typical size before it uploads, which costs no
attempt. That misses an outlier in a round in which everyone else shrank. An early run in every round
would catch it, at the price of a second set of keys and shares. Instead the committee reveals twice:
the trailer's masks, then the vector's. The trailer's secret is the hash of the vector's, so one
commitment serves both, and a new leader needs only the second reveal. The leader removes pairwise
masks while it waits for the second.

## What a model's independent review of the design changed

- The check after the trailer compared with exactly 10,000, so noise decided: a 10,000-fold count beside
  a large healthy site was published in 50% of 40,000 simulated trials. It now has a margin.
- A private factor of 1 to 2 on the plain sums aborted 42% of versions with a steady 6,000-fold integer
  norm. The plain sums are now exact, and absent from calibrations.
- A site that trains again after it has uploaded makes two sums over "equal" sets differ by its own
  change. It now trains again only if it sent nothing on that base.
- Limits apply only in the main run, and there is one withdrawal reason for all sizes, so a lying
  coordinator gets one bit in an attempt. The price: `status` does not say which size; the site's log does.
  Commit 9e070b3 has one reason for each limit. It was reverted, because three outcomes are more than one bit.

Not adopted: one ratio of 7,750 for the floating-point norm (a 30% fall of the norms would then let a
10,000-fold update upload, which costs an attempt and two healthy sites); hysteresis on the limits (the
steps already give a sampled site the total count to 6%).

## Left

After `possible_outlier` in a sample of 10 with one site absent, the retry rule permits no set until the
outlier is healthy or the absent site returns. `status` says so. Exempting the outlier would weaken the rule.
