# HANG-82: a revert keeps the limits of a decayed learning rate

- **Found by:** an independent test of the outlier rule, run by a model. The fix of WRONG-42 caused it.
- **How it showed:** The learning rate of four sites decayed 1,000-fold, and one was an outlier in the last round. After a revert to version 0, every attempt listed a healthy site with 6 times the others' norm and aborted with `retry_rule`.
- **Cause:** The revert keeps the limits, and a calibration below 7 sites cannot raise them. The earlier sum on that base holds all four sites, so no main run opens a trailer without that site.
- **Fix:** A calibration [omits the sizes above their limits](decision-calibration-under-limits.md), so it may raise a limit as far as the other sites have risen.
  The finder's case publishes with all four sites on real processes, also through `recover`. What remains for extreme skew is HANG-83.
- **Test:** `test_revert_after_an_outlier_accepts_the_earlier_norms` in `tests/deterministic/test_common_jumps.py`.
- **Cost:** If every site exceeds the kept limits, the revert costs one attempt, now also from 7 sampled sites on.
