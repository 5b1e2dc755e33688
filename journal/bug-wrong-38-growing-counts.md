# WRONG-38: a minority's counts that grew over several rounds passed the limit (partly open)

- **Found by:** an independent test of the outlier rule, run by a model.
- **How it showed:** The counts of 3 of 10 sites grew tenfold a round, and were counted at 200,000 times the others'.
- **Cause:** Main runs had no [power sums](decision-power-sums.md) of counts, so those sites raised the typical size in each round.
- **Fix:** A run has them if the previous one had a mean of 4 typical counts, or a calibration with a large minority.
- **Open:** A minority of up to about 50 times the others' counts raises the limit up to 4-fold without that, and can jump to it in one round.
  Power sums in every run would close this, but give the count of a site that missed a calibration within 5% in the most uniform federations.
- **Test:** `test_minority_that_grows_over_several_rounds_is_left_out` in `tests/protocol/test_outliers.py`; the finder's case passes.
  `test_minority_whose_counts_jump_from_a_mild_skew_is_left_out` is an expected failure.
- **Cost:** A federation with such skew discloses power sums of counts in every run.
