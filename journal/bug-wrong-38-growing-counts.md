# WRONG-38: a minority's counts that grew over several rounds passed the limit (partly open)

- **Found by:** an independent test of the outlier rule, run by a model.
- **How it showed:** The counts of 3 of 10 sites grew tenfold a round, and were counted at 200,000 times the others'.
- **Cause:** Main runs had no [power sums](decision-power-sums.md) of counts, so those sites raised the typical size in each round.
- **Fix:** A run has them if the previous one had a mean of 4 typical counts, or a calibration with a large minority.
- **Second finding,** by another model's test: a mild skew raised the limit up to 4-fold without power sums, and one round at 1,000 times admitted 40,000 times in the next.
- **Second fix:** The state holds `trimmed_limits`, from the lowest typical count that a run's sums permit without their largest 36%. A skewed run without
  power sums aborts above that, and its retry has them. If the small sites seem to have fallen, the run's own sums must pass the same test.
  A calibration with many large sites counts as skewed. The case of two steps needed the three clusters of [WRONG-39](bug-wrong-39-large-sites-hide-outlier.md).
- **Open:** Unequal large counts beside a majority that fell in the same round have the two sums of fewer large sites beside an unchanged majority.
  The [sweep](decision-power-sums.md#three-clusters) counts them in 13 of 764 versions with such a fall, instead of 94.
- **Why no rule on these sums can fix it:** After a run of seven counts of 1, take (6,000, and six of 1) and (5,600, 405.3, and five of 0.139). Both have the same sum of roots and plain sum,
  and both largest counts lie between the flag at 0.71 of the limit and the limit. The first must be counted without an abort (PROM-1). The second holds 40,000 times the median.
  Only an abort of both, or further sums in every run (SEC-46), excludes it.
- **Tried:** Always testing the run's own worst case gave 0, but aborted 55 of 989 healthy versions with sampled large sites. The retry has a new sample, so such a site
  would often miss versions, as in PROM-48. Power sums in every run would close it too, but extend SEC-46 to every federation.
- **Test:** In `tests/protocol/test_outliers.py`, `test_minority_that_grows_over_several_rounds_is_left_out`, `test_minority_whose_counts_jump_from_a_mild_skew_is_left_out`
  and `test_count_does_not_pass_the_limit_in_two_steps`; both finders' cases pass.
  `test_unequal_minority_is_left_out_if_the_other_counts_fall_in_the_same_round` is an expected failure.
- **Cost:** A federation with strong skew discloses power sums of counts in every run. The first such run can abort although all sites are healthy.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
