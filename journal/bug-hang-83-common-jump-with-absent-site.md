# HANG-83: a common jump stops training while a site is absent (open for extreme skew)

- **Found by:** an independent test of the outlier rule, run by a model. The fix of WRONG-42 caused it.
- **How it showed:** One of four sites was stopped, and one had 5 times the others' norm. After all norms rose 1,000-fold, every attempt aborted with `too_few_survivors`.
- **Cause:** Below 7 sites, `_needs_new_limits` keeps the limits if the absent sites would have sufficed. No trailer opens, so the limits never follow the jump.
- **Wrong guess:** That no calibration could help, because two buggy sites of six cause the same exclusions. The sizes of the *other* sites differ between the cases.
- **Fix:** The retry calibrates, and [omits the sizes above their limits](decision-calibration-under-limits.md). The finder's case loses one attempt on real processes.
- **Open:** Below 6 sites, a rise of less than fourfold is ignored, because absent small sites cause one too. That matters only to a healthy site above a quarter of its ratio.
- **Test:** In `tests/deterministic/test_common_jumps.py`, `test_healthy_sites_publish_within_three_attempts_without_an_outlier` and `test_common_jump_is_published_without_an_absent_site`,
  whose case of a 1,500-fold site is an expected failure.
- **Cost:** A listed outlier takes part in that calibration's scales, which can cost one more attempt.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
