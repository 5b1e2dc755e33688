# WRONG-29: several buggy sites in one calibration were counted (open below 6 sites)

- **Found by:** a check of the earlier fixes, run by a model.
- **How it showed:** Before the first version, 2 of 10 sites with 10,000-fold updates were counted.
- **Cause:** A site's limit omitted only its own root from the mean, so each buggy site raised the other's limit
  2.7-fold.
- **Fix:** The trailer sums three more powers of each root. A two-point quadrature of them separates a minority of
  large sites, and the typical size is that of the rest. [decision-power-sums.md](decision-power-sums.md) has the
  options and the numbers.
- **Second fix:** Power sums start at 6 sampled sites, the smallest sample of which two sites are a third. On real processes, two of six with 20,000-fold updates are left out
  of the first version. [The decision](decision-power-sums.md#the-smallest-sample) has the cost.
- **Open:** Below 6 sampled sites there are no power sums, because they would determine every site's noisy count.
- **Why no rule on the remaining sums can fix it:** A calibration of the sizes (1, 1, 1, 10,000, 10,000) has the sum of roots of five sites of 146. Its main run has the sum of roots,
  the plain sum and the flags of (0.02, 0.02, 100, 9,900, 10,000), whose largest site is 100 times the median.
- **Test:** `test_two_buggy_sites_in_a_calibration_are_left_out` and the tests after it in
  `tests/protocol/test_outliers.py`; `test_two_outliers_in_the_calibration_are_left_out` in
  `tests/integration/test_buggy_sites.py`. `test_two_buggy_sites_in_a_calibration_of_five_exceed_the_limit` is an
  expected failure.
- **Cost:** 70 bytes for each float32 tensor. The coordinator learns more about the spread of sizes. Several healthy
  sites with updates above 2,500 times the others' no longer keep each other in the sum.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
