# Power sums for several outliers, and in which runs

**Problem.** A secure sum gives no median, and the mean eighth root follows two or three buggy sites (WRONG-29).

| Option | Result |
| --- | --- |
| Omit two roots, or lower the ratio | Reasoned: excludes healthy large sites, and fails for three buggy ones. |
| A histogram of sizes | Reasoned: two runs give the exact bucket of a site that is in only one. |
| Power sums of every size in every run | Built. It separates the clusters, but a calibration and its main run then give the count of a site that missed one with a median error of 5% among 10 similar sites, instead of 15%. |
| Power sums of counts only in calibrations | That error is 12%. But a count of 1e10 typical ones dominates the sums, and hides two of 1e4. |
| The same, and in main runs after a calibration with such an outlier | Chosen. Floating-point norms have them in every run, as they can fall between rounds. |

The errors are those of a small neural network, trained on 55,000 simulated pairs of trailers for each case;
docs/threat-model.md has the table. The first guess was that the private noise of each site makes the powers harmless. It does
not: the powers let an estimator cancel much of the *other* sites' noise.

**Result,** in process, for 60 random federations of 10 sites with 3 versions each. A version counts if its outliers are not exactly the buggy sites.

| Case | Before | After |
| --- | --- | --- |
| 3 updates from 1e4 to 1e12 times the others | 62 of 180; 14 needed a fourth attempt | 0; none did |
| 3 counts from 1e4 to 1e11 times | 114; 13 | 0; none |
| Healthy counts spread over 6,000-fold, or norms over 2,000-fold | 0 | 0 |
| A healthy variance, log-normal with deviation 3 | 10 | 15 |
| 4 healthy sites at 1,000 times the others' norm, log-normal with deviation 1 | 0 | 57 |

The last two rows are the cost: those sites exceed 2,500 times the majority's norm, which is the documented limit.

**Later.** Counts that grow over several rounds (WRONG-38) need the power sums in main runs too, so any run after a strongly skewed one has them.
The room for a common jump (PROM-50) lowers the cost in the last row, and turns part of it into aborted attempts.

## Three clusters

Two clusters merge an outlier with healthy large sites (WRONG-39). A seeded sweep passed sizes through the production trailer and rule: 6,000 federations
with samples of 5 to 60, up to 25% dropouts, and 15 kinds of skew and bug. A version is wrong if it counts 10,000 times the small sites' typical size.

| Option | Result |
| --- | --- |
| A Gauss-Radau fit whose highest node matches the plain sum | With one bad norm, 1 wrong version instead of 85. But noise in that sum passed for a fraction of an outlier: healthy sites missed 55 versions instead of 14. |
| The same with at least 0.9 sites at that node, and a middle cluster of up to half of the sample | Chosen: 0 and 15. |
| A further fit of one outlier, two clusters and tiny sites | 7 wrong versions instead of 18 beside a tiny count, but healthy sites missed 68 instead of 15. Removed. |
| Always dividing the plain sum by its largest bias, 1.19 | 87 wrong versions: the fit needs that sum within a few percent. |
| Dividing only where the flags show that every site has that bias | Chosen: 4 aborts instead of 52 beside a tiny norm, and no further wrong version. |

**Result** for new seeds and samples from 7 on. Each row has 6,300 to 6,500 versions.

| Federations | Wrong versions | Versions without a healthy site | Aborts | No version in 6 attempts |
| --- | --- | --- | --- | --- |
| Healthy, skewed norms | 0 to 0 | 13 to 13 | 54 to 5 | 0 to 0 |
| Healthy, skewed counts | 0 to 0 | 0 to 8 | 1 to 64 | 0 to 0 |
| Buggy norms | 264 to 0 | 101 to 110 | 3,134 to 3,415 | 248 to 247 |
| Buggy counts | 497 to 44 | 210 to 218 | 2,726 to 3,422 | 267 to 317 |

The sweep includes rounds in which outliers and dropouts together exceed a third, and no version is possible. Samples of 5 had 137 wrong versions of 2,155 before
and 140 after: coarser flags had aborted a few by chance.

## The smallest sample

Nearly all wrong versions in the [sweep with the retry rule](decision-calibration-under-limits.md) had samples below 7.

| Sample | Option | Wrong versions | Stalls, buggy | Healthy federations: versions without a site | Stalls, healthy |
| --- | --- | --- | --- | --- | --- |
| 6 | No power sums | 457 | 389 | 84 | 4 |
| 6 | Only in calibrations | 264 | 431 | 89 | 10 |
| 6 | As from 7 on. Chosen. | 2 | 662 | 156 | 35 |
| 3 to 5 | No power sums. Chosen. | 232 | 1,090 | 178 | 34 |
| 3 to 5 | A limit of 7,750 times the small sites, estimated from the flags and the plain sum | 135 | 1,003 | 250 | 37 |
| 3 to 5 | Power sums | 1 | 1,169 | 230 | 52 |

**Cost at 6.** All but one of the 35 healthy stalls have a tiny site (HANG-81). After `possible_outlier`, six sites wait for the retry rule. SEC-46 now applies to them, and
one absent site, instead of two of seven, lets the coordinator estimate each noisy size.

**Below 6,** power sums would give it every site's noisy count in the first calibration of every federation. The estimate from the flags leaves most wrong versions, and takes the room for a common jump from large sites (PROM-50).
