# HANG-83: a common jump stops training while a site is absent (open)

- **Found by:** an independent test of the outlier rule, run by a model. The fix of WRONG-42 caused it.
- **How it showed:** One of four sites was stopped, and one had 5 times the others' norm. After all norms rose 1,000-fold, every attempt aborted with `too_few_survivors`.
- **Cause:** Below 7 sites, `_needs_new_limits` keeps the limits if the absent sites would have sufficed. No trailer opens, so the limits never follow the jump.
- **Considered, not built:** A calibration after several such aborts. The leader sees the same exclusions if two of six sites become buggy while a third is absent, and that calibration would count both (WRONG-29). A wrong version is worse than the wait.
- **Test:** `test_common_jump_is_published_without_an_absent_site` in `tests/deterministic/test_common_jumps.py` is an expected failure.
