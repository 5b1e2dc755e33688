# HANG-81: a common jump beside large sites stops training (partly open)

- **Found by:** an independent test of the outlier rule, run by a model. The fix of WRONG-39 caused it.
- **How it showed:** Eight healthy sites had norms of 1 (five sites), 62, 307 and 500. A 20-fold learning rate aborted with `possible_outlier`. Every retry listed the largest site and aborted with `retry_rule`.
- **Cause:** Such sizes show an upper cluster in one run and none in the next. That run was held to 7,000 typical norms from before the jump.
- **Fix:** That limit is at least 7,000 times the lowest typical norm that the run's own power sums permit. The finder's case publishes 20 versions on real processes.
- **Second fix:** A `retry_rule` abort that lists an outlier is followed by a [calibration](decision-calibration-under-limits.md), so one wrong fit no longer stops training for good.
  A middle cluster below 256 times the lowest counts as large only if the lowest holds half of the survivors.
- **Open:** A tiny norm lowers that bound and the fit. With norms of 0.01, 1 (four sites), 120, 600 and 1,000 and the same schedule, 16 of 60 versions list a healthy site. The decision's file has the fits that were tried.
- **Cost:** In a seeded sweep of 1,600 federations' norms, the totals of the 15 earlier kinds did not change, including wrong versions. Two federations with a 100-fold jump at 2,000-fold skew
  now omit large sites from 4 versions instead of aborting 8 attempts.
- **Test:** `test_common_jump_beside_large_sites_excludes_no_site` in `tests/protocol/test_outliers.py`. Its case with a tiny norm is an expected failure.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
