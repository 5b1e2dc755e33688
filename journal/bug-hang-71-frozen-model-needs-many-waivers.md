# HANG-71: After a recovery, a frozen model needed one waiver for each lost version

- **Found by:** an independent test of the retry rule, run by a model.
- **Symptom:** With a learning rate of 0, four rounds in a row each waited for `retry allow` of the same two sets.
- **Cause:** The leader always read the sums of equal models with a version number at least the base's, and a waiver ends with its base.
- **Fix:** Without a signed base, those sums count only after a restore or a possible repetition, which a waiver ends. The case passes.
- **Test:** `test_lost_versions_of_a_frozen_model_count_only_after_a_repetition`.
- **Cost:** None.
