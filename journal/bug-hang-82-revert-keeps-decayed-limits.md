# HANG-82: a revert keeps the limits of a decayed learning rate (open)

- **Found by:** an independent test of the outlier rule, run by a model. The fix of WRONG-42 caused it.
- **How it showed:** The learning rate of four sites decayed 1,000-fold, and one was an outlier in the last round. After a revert to version 0, every attempt listed a healthy site with 6 times the others' norm and aborted with `retry_rule`.
- **Cause:** The revert keeps the limits, and a calibration below 7 sites cannot raise them. The earlier sum on that base holds all four sites, so no main run opens a trailer without that site.
- **Considered, not built:** Keeping the limits only for the listed outliers. Buggy sites that missed the last attempt could then set their own limits (WRONG-42), and `recover` would still keep the limits.
- **Workaround:** `secagg model replace` with that model. On real processes, the next attempt published with all four sites.
- **Test:** `test_revert_after_an_outlier_accepts_the_earlier_norms` in `tests/deterministic/test_common_jumps.py` is an expected failure.
