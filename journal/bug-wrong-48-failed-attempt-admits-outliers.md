# WRONG-48: outliers are counted if they and healthy large sites are half of the sample (partly open)

- **Found by:** an independent test of the outlier rule, run by a model. The case of norms appeared in a sweep during the fix.
- **How it showed:** Four sites had 2,000 records and two had 1,000,000. Three buggy ones reported 40,000,000 and were listed. After three other trainers
  failed for one attempt, two versions counted the buggy sites, with 98% of the weight. Norms with these ratios were counted from their second version on, without any fault.
- **Cause:** In the retry's [calibration](decision-calibration-under-limits.md), a cluster and the omitted sites may together be half of the sample.
  The two large sites exceeded that, so they raised the limit. For norms, the version without the outliers left room for a common jump, which admitted them.
  The main run's fit has the same bound, and cleared them.
- **Fix:** A calibration that omits sizes raises a limit only as far as the sites below a large minority justify. A run that lists 14% of its sites or more leaves no room for a jump.
- **Options and cost:** The seeded sweep of that decision ran with 7,600 federations, and had 107 wrong versions under every option. A second one had 300 federations
  with up to a third large, up to a third buggy, and a failed attempt after each listing. Its wrong versions are split by whether the bug's first version was right.

  | Option | Healthy stalls | Buggy stalls | Wrong, first version right | Wrong, first version wrong |
  | --- | --- | --- | --- | --- |
  | Before | 33 | 983 | 137 | 162 |
  | Raise a limit only as far as `get_min_typical_size` proves | 59 | 998 | 50 | 140 |
  | Raise it only as far as the lower of two clusters justifies | 34 | 992 | 48 | 144 |
  | That, and no room for a jump beside listed outliers (chosen) | 35 | 962 | 15 | 144 |

  Versions without a healthy site rose from 799 to 841. The retry can abort once (PROM-73).
- **Open:** The main run's fit is unchanged, so it still clears such outliers if they are within their limits. Norms often are, in the room for a jump.
  Counts can be, mostly if the large sites have 300 to 500 times the others' size.
- **Why no rule on sizes separates them:** The open test has norms of 0.001 (four sites), 2 (two) and 12 (three, which had 0.001 before). A healthy federation has the same
  sizes and history if seven sites were nearly idle and three of them begin to train: none exceeds 6 times the median. Every site sends the same values in both,
  so even a rule that saw each size must count both or refuse both. Refusing leaves out a third of the healthy sites for good. This holds whenever the median
  is a large site. It is no proof for exactly half of the sample.
- **Tried:** Three fits with a higher bound, on 300 federations as in the second sweep, and 300 healthy ones in which a third to under half of the sites have
  a 300th to a 5,000th of the usual size, and the others 1 to 20 times it. Each trades wrong versions for healthy stalls (HANG-81), so none was chosen.

  | Option | Buggy: wrong versions | Buggy: stalls | Healthy: versions without a site | Healthy: stalls |
  | --- | --- | --- | --- | --- |
  | Unchanged | 159 | 15 | 153 | 60 |
  | The upper two of three clusters may each hold 36% | 22 | 31 | 231 | 81 |
  | That, only above 10,000 times a lowest cluster of 40% | 75 | 24 | 187 | 66 |
  | The upper of two clusters may hold 60% from 5,000 times on | 153 | 16 | 155 | 72 |

- **Test:** In `tests/deterministic/test_outlier_retries.py`, `test_retry_excludes_listed_outliers_beside_large_sites` and
  `test_outliers_are_excluded_if_they_and_large_sites_are_a_majority`, whose second case is an expected failure. The finder's case passes on real processes.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.

## Diverged sites set their own median

- **Found by:** A review of the removed IDs (K8), and an independent test on real processes: changes of 1e-4 (four sites), 0.2 (two) and 1.2 (three, which had 1e-4 before). 0.3.0 left out the three.
- **Cause:** The three moved the median from a small site to a large one.
- **Fix:** A minority beyond the previous limit does not count toward the median; see [outlier-medians.md](outlier-medians.md).
- **Tests:** `test_outliers_beside_large_sites_are_left_out`, and both tests of `test_outlier_retries.py` with their original workloads.
- **Open:** Without a previous limit, these sizes are those of five healthy sites beside four nearly idle ones. A minority that grows in steps raises the previous limit as healthy sites would.
  The expected failures are `…are_left_out_in_a_cold_start` and `test_third_of_the_sample_is_left_out_at_11000_times_the_power_mean_of_the_others`.
- **Removed:** That fix caused HANG-147 and PROM-124. The bug is open with or without a previous limit, and the tests above are expected failures wherever a large site is the median.
