# HANG-47: retries drew samples in which the retry rule permitted no set

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** With 5 of 6 live sites sampled, up to 9 attempts in a row aborted with `retry_rule`.
- **Cause:** The scheduler ignored the known sums.
- **Fix:** If the search finds no permitted set in a sample, the scheduler draws one that holds the newest known
  set whose sites are connected. An attempt after a `retry_rule` abort is still not wide: slow sites that miss a
  wide attempt could otherwise cause that abort forever.
- **Test:** `test_sample_holds_a_set_that_the_rule_permits` in `tests/deterministic/test_retries.py`.
- **Cost:** One more survivor search before each attempt under the rule. Such a sample is not uniform.
