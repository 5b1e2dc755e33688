# Sizes and bounds measured in the same attempt

## The problem

Each round took its steps and outlier limits from the previous round's trailer. A guess needs headroom (104-fold, 7 bits of every
upload), fails on a cold start or a jump, and let outliers into the sums from which the next limits came. The patches were
calibrations, power sums, cluster fits, wide retries and rules on tensor names: 870 lines in `outliers.py` and `size_totals.py`, and 15 open bugs.

Now a size sum gives histograms and limits, a bound sum gives each tensor's range, and the plan follows from both.
[docs/encoding.md](../docs/encoding.md) and [docs/outliers.md](../docs/outliers.md) describe the result. All figures below are from one process, without a network.

## Attempts

`run_random_federation` of `tests/protocol/test_progress.py`, seeds 0 to 199, eight versions each. It has 3 to 24 sites, jumps from 1e-4 to 1e5, heads that few sites
train, and 15% dropouts in half of the seeds. In the new harness every dropout comes after the plan, which is the worst case.

| | First attempt | Second | Third | No version in three |
| --- | --- | --- | --- | --- |
| 3f62261 | 948 | 584 | 65 | 1 federation (HANG-46) |
| Measured sizes | 1,571 | 26 | 3 | 0 |

Every remaining abort is a missed floor after a dropout. Each version was compared with the exact mean.

## Bits

The synthetic workload of `alliance.toml` at 2M parameters: 600 sites, 60 slow, 30 dropouts, two versions. The vector has **20.3 bits** a parameter at a slow site and 25.1 elsewhere,
and the delta 12.32 and 12.35. With 20M parameters in 24 tensors, whole uploads have 20.4 and 25.2 bits; 3f62261 has 27.2 and 32.2.

- **One bound for each tensor,** instead of one for each segment, hides a segment's only trainer. The bound then cancels from the width, so all large tensors need the same 20.2 bits,
  which whole widths round to 21. With the smallest tensors that exceeds 21, and costs a 2 Mbps site 8 s of the job's 7 s of slack.
- **Rejected: a smaller margin** to fit 20 bits. The need is within 1% of 2^19 steps even with the smallest margin that I could justify, and the number of slow sites in a sample moves it by 6%.
- **Chosen: slow sites take turns** to drop one bit less, in k of every 16 blocks. A refined site has a quarter of the variance, so k = 3 suffices. This alone gains 0.8 bits, and the width now follows
  the number of slow sites smoothly: k = 7 for 75 of them. It costs 17 cached layouts instead of 2.
- The planner searches d and k. If all 600 sites are slow it picks d = 0 and 22 bits, because a dead zone costs more than dropping bits gains.
- Steps have 6 significant bits instead of 4, which wastes at most 3% instead of 12%.
- Unchanged segments keep their words in a node's partial sum, and are still unmasked. Removing them matters for frozen backbones, and needs a map from word blocks to model blocks in the unmasking pipeline.

## The margin for dropouts

The floor is checked against the survivors, and a small federation may then wait for the retry rule, so a miss is expensive there. I simulated only the plan and the check:
15% dropouts after the plan, log-normal norms (sigma 1) and a further log-normal factor for the tensor. Cells are misses, then the median bits of a slow site.

| Sites (attempts) | Counts | Margin from counts only | With the norm margin |
| --- | --- | --- | --- |
| 4 (1,000) | Log-uniform | 3.2%, 18 | 0, 23 |
| 10 (1,000) | Log-uniform | 1.0%, 19 | 0, 21 |
| 30 (500) | Pareto | 0.4%, 19 | 0, 20.9 |
| 100 (300) | Pareto | 0, 20 | 0, 20.7 |
| 600 (100) | Log-uniform | 0, 20.2 | 0, 20.4 (20.2 with similar norms) |
| 600 (100) | Pareto | 0, 20.9 | 0, 21.0 (at most 22.9) |

The norm margin spends bits only where they were still below the old 27. The share is at most 2/3, so that equal sites may lose a third, as they could before.

**Still open:** a large tensor that few sites train and the others decay. If its trainer vanishes after the plan, M falls by orders of magnitude, and no histogram of whole norms shows that.
Each miss adds 8 bits, so the round ends, but the next one starts without them. A sum of roots for each tensor would measure the concentration, and disclose more; I did not build it.

## Nonnegative tensors

Adam's second moment spans twice the exponents of the gradient. With an error of 1e-5 M most of it became 0, and the next step divided by epsilon.

- 1% at 1e-12 M is an absolute error of 1e-14 M, or 52 to 56 bits. Float64 arithmetic adds about 11 roundings of 2^-53, so it fits.
- Two words hold only 51 bits at 600 sites, so a value now has any number of high words, each defined from the one below it. That gives 74 bits at 4 sites and 84 at 600.
- **Rejected: 64-bit words,** which would need 56. Masks are summed as 32-bit words by the kernel and by every node that helps to unmask. This is the way to save a third of these bits later.
- **Rejected: averaging square roots or logarithms.** The result is no longer the mean.
- **Rejected: a delta with relative rounding.** It would halve that delta, but a decay of 0.999 a step would round to no change.
- A tensor whose smallest value is far above its update, such as a gain near 1, needs no extra bits and gets none.

On real processes, 4 sites averaged an embedding model with Adam's state for 20 versions. The loss was 890.114 against 890.110 with float64 averaging, and the largest weight change 0.48276 against 0.48275.
The price is 124 bits a weight for a slow site among 600, against 81 at 3f62261.

## CPU

Milliseconds of one thread for 20M float32 values in 24 tensors, with one mask, on an AMD EPYC shared with other jobs. Old and new ran alternately, three times; each cell is the range of the three
minima of five runs. Single runs were up to 40% slower, and a node's first addition took up to 190 ms of page faults.

| | 3f62261 | Now |
| --- | --- | --- |
| Measure the update (reading its 160 MB takes 5.3 to 6.9) | 35 to 40 | **5.6 to 6.5** |
| Create both reports | | 0.7 to 1.1 |
| Plan (the first call also reads the model: 22 to 24) | | 1.7 to 2.6 |
| Site: full upload | 66 to 74 | 66 to 84 |
| Site: narrow upload | 221 to 237 | **79 to 102** |
| Node: add a full upload | 8.7 to 10.3 | 7.5 to 9.8 |
| Node: add a narrow upload | 8.3 to 10.3 | 7.1 to 7.8 |

- One AVX2 pass replaced seven NumPy passes of the measurement, and runs at memory bandwidth. Other dtypes still use NumPy.
- Changed segments are found by a search that stops at the first change, so a dense update costs 256 values a segment. The alternative, flags from the first pass, would have changed every `Update`.
- Packing 25 bits costs 7 ms that 32 bits did not. Rounding with vector instructions pays for about that much; the noise of the machine allows no finer statement.
- Narrowing allocated temporaries of a whole block. Tiles and an in-place shift alone took it from 215 to 300 ms to 115.

## The outlier rule

Two changes to the design:

- **A sixth size,** the integer norm without small vectors. A counter of 1e12 otherwise hides any garbage in a frozen integer table.
- **A lower rank** if fewer than two thirds of the sample report. With a low `min_survivors`, a buggy third would otherwise be the median.

Two old cases change. A head's only trainer with 100,000 times the others' norm now needs `admitted_update_norm`. A buggy third beside diverse counts is left out from 10,000 times the median of all
reporters, which is about twice that of the healthy ones.

[outlier-medians.md](outlier-medians.md) records a failed attempt to narrow cases 1 and 3 below.

### What no rule separates

A rule is any function of the model, the history and all sites' results, even unmasked. If a healthy and a buggy federation agree in all of those, it decides both alike.

1. **WRONG-27, statistics and integers.** Take a model whose statistics change by 1e5 at every site. In one federation, site 0 starts to use an input with mean 1e5 that is zero elsewhere, so its `running_mean`
   moves from 0 to 1e5. In the other, a bug writes 1e5. For integers, site 0 counts 1e5 tokens in each of 64 categories that only it has, or a bug adds 1e5 to 64 position indexes. The bytes are equal, and the healthy site must be counted.
   What remains is a bound and a warning: the change is within 10,000 medians, or for an integer table within the count's limit, and the version names the tensor that one site changed.
2. **PROM-32.** Site 0 alone adds 1e5 to a large tensor whose neighbors change by 1e-3. It is that buffer's only user, or it has destroyed frozen weights. A model file does not mark buffers, and a name proves nothing (`arr_1`).
   Cases 1 and 2 are therefore one pair of populations, and a rule only chooses the boundary. We count small vectors and refuse large tensors, because a wrong version is worse than a named, excluded site. `admitted_update_norm` admits it.
3. **WRONG-48, a large majority.** Norms are 0.001 (four sites), 2 (two) and 12 (three, which had 0.001 before). Either three sites diverged, or seven were idle and three of them began to train. None exceeds 6 medians,
   and refusing them would leave out a third of a healthy federation for good. `max_update_norm` decides it. Up to half of the sample, the lower median is a small site, and the outliers are left out.

## Privacy details

- The bound report's limbs are summed without carries. With one long factor for all tensors, the sums would be a hidden subset sum that lattice reduction may solve. So the factor has 16 bits, and each value
  gets its own noise of 2^-16 of itself. The limb sums still hint at how many sites reach each limb.
- A flag is a random nonzero element, so the sum does not count sites. It cancels with probability 2^-31; a site that finds a changed segment omitted then randomizes its checksum, and the attempt aborts.
- A site reads every tensor that it changed, whatever the plan omits, so that `UpdateChangedError` cannot depend on the plan.
- Trailer magnitudes lose up to 2^-8 to private noise. Their common divisor gave a site's count (SEC-54, and the float case of SEC-25).

## The checkers can fail

Each of these mutations failed a test: a nonnegative range of 1e-10, no floor check, a norm ratio of 3,500, and a capacity 1.9 times too large.

## The median in 0.4.0

The *median* is the lower median of the sites that report. If fewer than two thirds of the sample report, it is the size
that a third of the sample exceeds, but at least the second smallest. The limit is the middle column's ratio times the
upper edge of the median's bin. A size whose median is 0 gets the limit of `sample_count`, and one whose median is above
2^80 for integers or 2^160 for floating point has no limit. A nonzero median below 2^-160 counts as 2^-160. After an
attempt has opened its vector and aborted, the round's retries keep at least its limits.

Under an early plan, sites apply the previous round's limits, and the attempt continues only if this round's would leave
out the same sites.
