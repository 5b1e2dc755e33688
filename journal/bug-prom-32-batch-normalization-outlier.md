# PROM-32: the only site that fed a batch normalization was an outlier

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** A healthy site was excluded from every version, and 3 sites published nothing. The fix of
  WRONG-4 caused it.
- **Cause:** A tensor's least limit came from its values or from the weights. A statistic has the scale of its
  inputs, and the excluded site could never raise its values.
- **Fix:** Statistics have no limit of their own; the whole norm still covers them. The sizes alone cannot
  distinguish a mean that one site moves from 0 to 500 from destroyed weights, so names and shapes identify
  statistics. A higher least limit for all tensors would have undone WRONG-4.
- **Test:** `test_only_site_that_feeds_a_batch_normalization_is_no_outlier` in `tests/protocol/test_outliers.py`.
- **Cost:** A large buffer again hides a bug that is confined to a statistic, or to a small vector without a
  parameter's name.
- **Open:** A large buffer with an unknown name can still exclude its only user. A bug in frozen weights sends the same
  result (WRONG-27), and a model file does not mark buffers.
  `test_only_user_of_a_large_buffer_with_an_unknown_name_is_no_outlier` is an expected failure.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
- **Still open:** `test_only_site_that_trains_a_large_head_needs_no_signed_limit` is the expected failure.
