# Graph and committee

Every site must derive the same ring and committee, for any feasible policy, fast enough to do it
on every policy change. The result is specified in `docs/parameters.md`. Timings are from one core
of a shared AMD EPYC machine.

## Flaws in the starting design

**Tail bounds do not imply seed independence at n <= 600.** The design assumed that 2^-104 tails
always give 2r > c and 2t - L > c up to n = 600, and promised privacy against colluders chosen after
the descriptor on that basis. It holds for the default policy, but not when m is high:

| n, m, c | Tails only: h, r, L, t | Both inequalities enforced |
| --- | --- | --- |
| 600, 400, 30 | 54, 16, 255, 143 | the same |
| 600, 540, 60 | 47, 28, 96, 72 (2r = 56, 2t - L = 48) | 51, 31, 113, 87 |
| 600, 590, 100 | 39, 31, 65, 58 | 60, 51, 119, 110 |

The inequalities are now enforced for n <= 600. The first sweep used m = 400 with c from 30 to 150,
found no difference, and would have confirmed the wrong assumption.

**Two events share one budget.** The ring and the committee can each fail, so each gets 2^-105
(2^-41 for `semi_honest`). The design's four example rows did not change.

**Degenerate committees.** With m = n and c = 0 the bounds accept L = t = 1: one site holds every
secret, and its crash aborts the attempt. L now has a minimum of 32, which continues the rule for
small samples. Above n = 32, t is the least private value, so spare members add dropout tolerance.

**The window check cannot stay on for `semi_honest`.** At n = 100, m = 67, h = 14, the union bound
for one empty window is 1.9e-6, above 2^-20, even for r = 1. That model does not let the coordinator
choose the dropouts, so it uses r = 0. It keeps the quorum rule 2t - L > x, so that a certificate
means the same in both models.

## Exact tails

Floating point could round differently on two sites, so the tails are integers. Bisection does not
define the least h or L, because integer thresholds make the condition non-monotonic. The search is
a linear scan that updates three subset counts per draw: 0.3 ms at n = 600, 2.6 ms at 6,000, and
5.7 s in the slowest case measured (n = L = 65,535). Tests compare it with sums of `Fraction`.

For the `semi_honest` ring, bounding the window pairs by n^2/2 gave degree 30 at n = 100. The exact
count n(n - 2h + 1)/2 gives 28 and is used. For `malicious`, n^2/2 keeps the tail probability
independent of h, which the incremental scan needs.

## Permutation

| Option | Sorting 6,000 keys |
| --- | --- |
| Stable `argsort` of 64-bit keys | 0.41 ms |
| Position in the low 16 bits, plain `sort` (chosen) | 0.04 ms |

Distinct keys also remove the need for a stable sort in other languages. An additive bound on ties
(about 2^-24 at n = 6,000) looks fatal beside 2^-104, but the relevant bound is multiplicative: no
permutation is more likely than exp(n^2 / 2^49) / n!.

## Share arithmetic

GF(256) cannot index a committee of 647. GF(2^31 - 1) keeps products in 64 bits and costs 36 bytes a
share. For a 143-of-255 split, Horner's rule with one reduction per coefficient took 2.0 ms for the
evaluation alone. Multiplying blocks of 32 coefficients as 16-bit halves, with reductions once per
block, takes 1.0 ms for the whole split. A cached Vandermonde matrix was not tried: it needs
8 * t * L bytes, 17 GB or more at L = 65,535.

## Parameters and costs in 0.4.0

| n | m | c | degree | r | L | t | `semi_honest`: degree, L, t |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 67 | 5 | 40 | 3 | 70 | 38 | 28, 70, 38 |
| 600 | 400 | 30 | 108 | 16 | 255 | 143 | 40, 255, 143 |
| 600 | 450 | 30 | 90 | 16 | 151 | 91 | 32, 138, 82 |
| 6,000 | 4,000 | 300 | 186 | 33 | 647 | 377 | 48, 468, 265 |
| 65,535 | 43,690 | 3,276 | 206 | 36 | 745 | 435 | 54, 512, 290 |

One core of a shared AMD EPYC machine, NumPy 2.4, each call timed with `timeit` or `perf_counter`.

| Call | n = 600, m = 400, c = 30 | n = 6,000, m = 4,000, c = 300 |
| --- | --- | --- |
| `compute_parameters`, uncached | 0.3 ms | 2.6 ms |
| `Topology` | | 0.16 ms |
| `split_secret` | 0.2 ms | 0.6 ms |
| `combine_shares`, n secrets | 3.6 ms | 69 ms |

A policy at the edge of feasibility forces L = n: `compute_parameters` then takes 50 ms at n = 6,000 and 4 to 6 s at n =
65,535.
