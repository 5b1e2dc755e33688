# WRONG-39: healthy large sites hid an outlier (partly open)

- **Found by:** an independent test of the outlier rule, run by a model. For norms, the fix of PROM-50 caused it.
- **How it showed:** 4 of 13 sites had 500 times the others' norms. A small site's 20,000-fold update was counted in two versions. Counts had the same fault.
- **Cause:** A fit of two clusters merged the outlier with the large sites. The cluster then exceeded 36%, or part of it raised the others' typical size.
- **Fix:** The plain sum is the eighth power sum, and determines a [third cluster](decision-power-sums.md#three-clusters). A norm may use the room for a common jump
  only in a run that shows a cluster. A healthy cluster no longer raises the refused count. That also ended a lead: a third of the sample at 11,000 times diverse counts was sometimes counted.
- **Open:** Six sums cannot resolve a fourth cluster of tiny sites, nor always tell counts of 6,000 times from outliers just above them. A sample below 7 has no power sums.
  A further fit for tiny sites left out healthy ones, and was removed.
- **Test:** In `tests/protocol/test_outliers.py`, `test_large_sites_do_not_hide_the_outlier_of_a_small_site`, `test_tiny_and_large_updates_do_not_hide_a_later_outlier` and
  `test_third_of_the_sample_is_left_out_beside_diverse_counts`; the finder's case passes. `test_tiny_and_large_counts_do_not_hide_an_outlier` is an expected failure.
- **Cost:** Such an outlier costs an attempt. Beside mid-sized sites, a healthy count of 6,000 times was left out of 7 of 1,008 versions, instead of none.
