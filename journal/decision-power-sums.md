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
