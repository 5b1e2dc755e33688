# HANG-46: extreme differences between samples needed a fourth attempt (open with dropouts)

- **Found by:** a check of the earlier fixes, run by a model.
- **How it showed:** Seed 41 of `run_random_federation`, the only one of 300, aborts three times on one base. On real
  processes, 12 live sites with a head each, sampled 4 at a time, needed 8 attempts for a version.
- **Cause:** A tensor's update differs between two samples by more than the range of two words a value.
- **Fix:** The third attempt keeps the second's sample, whose sizes are measured, if no site dropped out of it.
- **Open:** After dropouts, as in seed 41, the sample is new. A kept one still fails when the tensor's only trainer drops out, and in a
  small sample the retry rule refuses a set that lacks one site of a known one. A third word only moves the limit. Publishing anyway
  breaks the error bound, which is worse than one more attempt. These three were reasoned, not built.
- **Tried later:** Keeping the sample after dropouts too, in the test's model. Of 600 seeds, none needed a fourth attempt instead of 2. Only about 100 reach a third attempt, and their
  random draws differ, so that may be chance. The model also lacks the retry rule, which would refuse or shrink such a set. Not adopted.
- **Test:** `tests/integration/test_repeated_sample.py`. `test_version_follows_within_three_attempts_if_samples_differ_1e10_fold` in
  `tests/protocol/test_progress.py` is an expected failure.
- **Cost:** The sites that were announced for that attempt have prefetched in vain.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
