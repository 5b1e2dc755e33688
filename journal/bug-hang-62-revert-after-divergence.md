# HANG-62: A revert after a diverged version stopped training

- **Found by:** an independent test of the sites and adapters, run by a model.
- **Symptom:** Two versions after such a revert, every attempt waited for a site that had left long before.
- **Cause:** The tolerance of the first sketches was half of the latest step, which had diverged, so version 0 looked similar. Sites
  then reported the sums on its successors by version number, without comparing them.
- **Fix:** [Each base is compared itself](retry-design.md#which-bases-are-equal), within half of the smallest adjacent step. The case passes.
- **Test:** `test_diverged_version_makes_no_other_models_similar` and `tests/site/test_random_histories.py`.
- **Cost:** That of SEC-37.
