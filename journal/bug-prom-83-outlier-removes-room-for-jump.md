# PROM-83: beside a listed outlier, an eightfold jump leaves out healthy large sites (open)

- **Found by:** an independent test of the sites, run by a model. The fix of WRONG-48 caused it.
- **How it shows:** Of seven sites, one is listed as an outlier and a healthy one has 500 times the others' norm. All updates grow eightfold, and one version lacks the large site.
  With two sites at 400 times, up to two attempts abort.
- **Cause:** A run that lists 14% of its sites leaves no room for a jump, however few the large sites are.
- **Tried:** The room stays if the fitted cluster and the listed sites are together below half of the sample. That fixed the first case and not the second.
  In 2,850 federations of the [seeded sweep](decision-calibration-under-limits.md) with skewed norms, wrong versions and healthy stalls were unchanged, and one version fewer lacked a healthy site.
  But 9 more buggy federations stalled, all of 6 to 8 sites, the sizes of HANG-99. Not chosen: a stall is worse than a missed version.
- **Test:** `test_common_jump_beside_a_listed_outlier_excludes_no_healthy_site` in `tests/deterministic/test_outlier_retries.py` is an expected failure.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
