# PROM-73: a listed outlier aborts the retry of a failed attempt (open)

- **Found by:** an independent test of the outlier rule, run by a model. The fix of HANG-81 to HANG-83 caused it.
- **How it shows:** One of six sites has 1e8 times the others' norm and is listed. Three other trainers fail for one attempt.
  The retry has all five healthy sites and aborts with `update_scale_changed`. The next attempt publishes.
  If instead all six jump 100,000-fold, the jump aborts one attempt with that reason and the outlier the next. An outlier of 20,000 times costs no second one.
- **Cause:** That retry [calibrates](decision-calibration-under-limits.md). The outlier's root is omitted, but its weighted magnitude and count still set the steps.
- **Why that fix stays:** Without the calibration, stale limits stopped training for good.
- **Test:** In `tests/deterministic/test_outlier_retries.py`, `test_listed_outlier_does_not_abort_the_retry` and the second case of
  `test_common_jump_beside_a_listed_outlier_costs_one_attempt` are expected failures.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
