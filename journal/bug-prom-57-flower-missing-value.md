# PROM-57: A missing value in a Flower app's cache kept the site out

- **Found by:** an independent test of the sites and adapters, run by a model. The fix of LOSS-15 caused it.
- **Symptom:** An app cached its last 8 sales figures, of which one was NaN. It failed 8 rounds, in which 0.2.0 counts it.
- **Cause:** Any new NaN in an array of unchanged size counted as divergence.
- **Fix:** NaN in a part of such an array is saved with the fallback of PROM-39. New infinity, and an array that becomes wholly NaN, are still refused.
- **Test:** `test_cache_of_fixed_size_may_gain_missing_values`, `test_nan_in_a_part_of_an_array_is_undone_if_the_next_calls_fail`.
- **Cost:** A layer that becomes partly NaN looks like such a cache. If the next call succeeds too, the earlier values are gone, as with 0.2.0.
- **Unchanged:** The PyTorch adapter refuses new NaN in extra state, as its guide says. It has no fallback.
