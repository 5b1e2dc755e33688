# HANG-147: A common jump stopped three sites

- **Found by:** An independent test of the fix of WRONG-48, on real processes.
- **Symptom:** Norms of 1e-4, 0.014 and 0.7 all grew 100-fold. Every attempt aborted with `outliers`.
- **Cause:** The trimmed median omitted the largest site and confirmed the previous limit, which only a new bound sum could replace.
- **Fix:** That mechanism is removed; see [outlier-medians.md](outlier-medians.md).
- **Cost:** WRONG-48 is open as before that fix.
- **Test:** `test_common_jump_of_three_unequal_sites_costs_no_attempt`.
