# WRONG-39: healthy large sites hid an outlier (partly open)

- **Found by:** an independent test of the outlier rule, run by a model. For norms, the fix of PROM-50 caused it.
- **How it showed:** 4 of 13 sites had 500 times the others' norms. A small site's 20,000-fold update was counted in two versions. Counts had the same fault.
- **Cause:** A fit of two clusters merged the outlier with the large sites. The cluster then exceeded 36%, or part of it raised the others' typical size.
- **Fix:** The plain sum is the eighth power sum, and determines a [third cluster](decision-power-sums.md#three-clusters). A norm may use the room for a common jump
  only in a run that shows a cluster. A healthy cluster no longer raises the refused count. That also ended a lead: a third of the sample at 11,000 times diverse counts was sometimes counted.
- **Open:** Six sums cannot resolve a fourth cluster of tiny sites, nor always tell counts of 6,000 times from outliers just above them. A sample below 6 has no power sums.
  A further fit for tiny sites left out healthy ones, and was removed.
- **Second fix:** A sample of 6 has [power sums](decision-power-sums.md#the-smallest-sample), and a calibration [omits known outliers](decision-calibration-under-limits.md).
- **Why no rule on these sums separates the rest:** Newton's method found healthy sizes with the same sums, to 9 digits before rounding, and a largest size within 4%,
  which flags in steps of 42% rarely separate. A rule must count both rows or refuse both, and refusing such rows is HANG-81.

  | Sums | With an outlier of 12,000 medians | Without one |
  | --- | --- | --- |
  | Four powers and the plain sum | 0.0005, 1 (six sites), 500 (four), 12,000 | 0.08585 (five), 53.25, 59.37, 61.94, 62.64, 653.1, 1,586, 11,530 |
  | Roots and the plain sum | 1, 1, 1, 500, 12,000 | 0.07483, 0.09102, 103.4, 182.6, 12,220 |

  The search found no such sizes for counts of 1 (seven sites), 6,000 (four) and 11,000. The third fix is for that case.
- **Third fix:** Those five sites form one cluster above 36%, so the calibration set a limit of a million typical counts. Far below that limit each count has its full noise,
  and the main run's fit often missed the third cluster. If over half of the sample is small and the cluster has 5,000 to 11,000 times their count, the limit is now at most
  7,750 times their count, or 1.1 times the cluster's if that is more. Each option below ran on 150 such federations and 300 healthy ones, with many large or many tiny sites.

  | Option | Wrong versions | Healthy stalls |
  | --- | --- | --- |
  | Unchanged | 7 | 27 |
  | Accept a cluster of counts of up to 48% in every run | 0 | 29 |
  | The same in main runs only | 0 | 30 |
  | Cap the limit at 248,000 times, so that large counts have less noise | 5 | 27 |
  | Cap it at 9,200 times beside a cluster of up to 48% | 0 | 28 |

  The chosen rule also requires that the lower cluster itself holds the majority. It ran on the [seeded sweep](decision-calibration-under-limits.md)'s federations with skewed counts and on
  those classes, 7,400 in all. Wrong versions fell from 41 to 1 in 600 such federations, and their stalls from 112 to 72. No class had more wrong versions or healthy stalls.
  Three buggy federations stalled in place of a wrong version. The sweep counted two more versions without a healthy site, but a trace showed that site to be the outlier.
- **Still open there, without a proof:** A calibration's noise can hide the majority, and outliers that are most of the cluster raise its size. Of 20 first versions each, 1 counted an outlier of 11,000
  among 7 sites (6 before), and 8 counted five of them beside two large sites among 15 (20 before). It also happens among 9 sites.
- **Test:** In `tests/protocol/test_outliers.py`, `test_large_sites_do_not_hide_the_outlier_of_a_small_site`, `test_tiny_and_large_updates_do_not_hide_a_later_outlier` and
  `test_third_of_the_sample_is_left_out_beside_diverse_counts`; the finder's case passes. `test_tiny_and_large_counts_do_not_hide_an_outlier` is an expected failure.
  `test_healthy_counts_near_the_limit_do_not_hide_an_outlier` shows the third fix; its samples of 6, 7 and 9 are expected failures.
- **Cost:** Such an outlier costs an attempt. Beside mid-sized sites, a healthy count of 6,000 times was left out of 7 of 1,008 versions, instead of none.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
