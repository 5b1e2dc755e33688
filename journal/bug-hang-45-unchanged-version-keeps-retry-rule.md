# HANG-45: after a revert to an unchanged version, the retry rule never ended

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** 17 versions after the revert, one absent site of 5 stopped training with `retry_rule`.
- **Cause:** The unchanged version was a sum whose result was in its base's class. Each later result with the same
  survivors was merged into that class.
- **Fix:** No result is merged with that of such a sum. A true repetition of it has the base's digest anyway.
- **Test:** `test_rule_ends_after_a_revert_to_an_unchanged_version` in `tests/deterministic/test_retries.py`.
- **Cost:** None.
