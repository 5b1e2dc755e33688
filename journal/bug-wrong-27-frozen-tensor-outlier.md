# WRONG-27: a large buffer hid the destruction of a frozen tensor

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** One site raised a frozen backbone's deviation from 0.02 to 99.8, and was not named.
- **Cause:** A tensor that fewer than 3 sites change had no limit.
- **Fix:** Its limit follows from its values and from the other tensors' limits per value. A constant tensor has no
  scale, so its first update sets the limit.
- **Test:** `test_large_buffer_does_not_hide_an_outlier_in_a_frozen_tensor` and
  `test_only_site_that_trains_a_head_on_unscaled_targets_is_no_outlier` in `tests/protocol/test_outliers.py`.
- **Cost:** A head's only trainer is excluded if its update exceeds both 64 times the weights and thousands of
  times the other tensors' updates.
- **Later:** The norm without statistics (WRONG-30) also limits a constant tensor with a parameter's name.
- **Open:** Only the whole norms limit a statistic, a frozen integer tensor, and a constant tensor with another name. The only
  healthy user of such a buffer sends the same result as a buggy site (PROM-32), so no rule on sizes separates them.
  `test_buffer_does_not_hide_an_outlier_in_a_tensor_without_a_limit` is an expected failure.
- **Proof:** Take two federations with the same model and history. In the first, one site starts to use an input that is zero elsewhere and has a mean of 1e5, so its
  `running_mean` moves from 0 to 1e5. In the second, a bug at that site writes 1e5. Every site's result is identical byte for byte, so even a rule that saw all results
  decides both alike, and the first must be counted. The same holds for an integer tensor that counts a category which only that site has, and for a constant buffer of any name.
  Only outside knowledge separates them, such as a signed `max_update_norm`.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.

## A statistic that the other sites update too

- **Found by:** A review of the removed IDs (K9), and an independent test on real processes: all sites add 1e5 to `running_var` and 1e-3 to `running_mean`, and one adds 1e5 to both.
- **Cause:** Every size was a norm over many tensors, or their minimum. The proof above covers only a statistic that no other site updates.
- **Fix:** The size `diverged_vector_count`; see [outlier-medians.md](outlier-medians.md).
- **Test:** `test_large_buffer_does_not_hide_an_outlier_in_a_statistic`.
- **Open:** The cases of the proof (`…in_a_tensor_without_a_limit`), a frozen vector beside the statistic (`test_frozen_vector_does_not_hide_…`), and a size that only one or two sites have
  (`test_size_that_few_sites_have_is_limited`), whose public limit would disclose it. All are expected failures.
- **Removed:** That size caused LOSS-119 and PROM-125, and missed the bug whenever a scalar bias shrank. The test above and `test_other_vector_does_not_hide_an_outlier_in_a_statistic`, which includes the frozen vector, are expected failures.
