# HANG-55: A restart after a revert stopped training

- **Found by:** an independent test of the sites and adapters, run by a model.
- **Symptom:** Five sites with random trainers: one stops, the model is reverted, and an attempt aborts with `retry_rule`. A second
  site restarts, and the first returns. Every later attempt aborted, with the second as `result_changed`.
- **Cause:** The site stores its result's fingerprint when an upload starts. The leader required that result from every site of a
  revealed set, although the only such set was from before the revert, and no opened vector held the result.
- **Fix:** The leader requires it only after a vector was opened on this base under this head. It records that at the abort, and
  members report it with their shares, which covers a restore. On real processes the case now publishes in the first complete attempt.
- **Test:** `test_result_that_no_opened_vector_holds_may_change_after_a_revert` and
  `test_result_must_not_change_after_a_vector_that_only_the_sites_remember`.
- **Cost:** One field in the state and one in `SharesAnswer`.
