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

  The search found no such sizes for counts of 1 (seven sites), 6,000 (four) and 11,000. That case is a limit of the fit and the noise, and has no proof.
- **Test:** In `tests/protocol/test_outliers.py`, `test_large_sites_do_not_hide_the_outlier_of_a_small_site`, `test_tiny_and_large_updates_do_not_hide_a_later_outlier` and
  `test_third_of_the_sample_is_left_out_beside_diverse_counts`; the finder's case passes. `test_tiny_and_large_counts_do_not_hide_an_outlier` is an expected failure.
- **Cost:** Such an outlier costs an attempt. Beside mid-sized sites, a healthy count of 6,000 times was left out of 7 of 1,008 versions, instead of none.
