# WRONG-29: several buggy sites in one calibration were counted (open below 7 sites)

- **Found by:** a check of the earlier fixes, run by a model.
- **How it showed:** Before the first version, 2 of 10 sites with 10,000-fold updates were counted.
- **Cause:** A site's limit omitted only its own root from the mean, so each buggy site raised the other's limit
  2.7-fold.
- **Fix:** The trailer sums three more powers of each root. A two-point quadrature of them separates a minority of
  large sites, and the typical size is that of the rest. [decision-power-sums.md](decision-power-sums.md) has the
  options and the numbers.
- **Open:** Below 7 sampled sites there are no power sums, because the sums would determine every survivor's size.
- **Test:** `test_two_buggy_sites_in_a_calibration_are_left_out` and the tests after it in
  `tests/protocol/test_outliers.py`; `test_two_outliers_in_the_calibration_are_left_out` in
  `tests/integration/test_buggy_sites.py`. `test_two_buggy_sites_in_a_calibration_of_six_are_left_out` is an
  expected failure.
- **Cost:** 70 bytes for each float32 tensor. The coordinator learns more about the spread of sizes. Several healthy
  sites with updates above 2,500 times the others' no longer keep each other in the sum.
