# LOSS-119: A bias's direction lost a stored upload

- **Found by:** An independent test of the fix of WRONG-27, on real processes.
- **Symptom:** Under an early plan, one site added 1e9 to a variance while the output bias began to shrink. The attempt aborted with `early_plan_mismatch`, and the version lacked a site that had left after `upload stored`.
- **Cause:** A shrinking scalar counted as irregular, which moved the limit of `diverged_vector_count` from 0 to 1. The outlier lay between those limits, although its norm exceeded both rounds' limits.
- **Fix:** That mechanism is removed; see [outlier-medians.md](outlier-medians.md).
- **Cost:** WRONG-27 is open as before that fix.
- **Test:** `test_direction_of_a_scalar_bias_does_not_invalidate_the_limits_of_an_early_plan`.
