# HANG-125: A retry drew a new sample although only the opened set was permitted

- **Found by:** An independent check of the promises, run by a model.
- **How it showed:** With 10 of 11 sites and `min_survivors=10`, seven retries in a row aborted with `retry_rule`, although no site had failed.
- **Cause:** The scheduler ignored the opened sets, and only a sample that holds one can repeat it.
- **Fix:** If a retry's sample has too few new sites to satisfy the rule by themselves, and the last opened set is connected, the sample keeps that set. A draw with enough new sites stays as it is,
  so the retries of a large roster remain uniform. Repeating an opened set discloses nothing.
- **Cost:** It caused HANG-136, whose fix replaces this condition.
- **Test:** `test_retry_samples_the_only_permitted_set`.
