# WRONG-48: a failed attempt admits listed outliers beside large sites (open)

- **Found by:** an independent test of the outlier rule, run by a model.
- **How it shows:** Four sites have 2,000 records and two have 1,000,000. Three buggy ones report 40,000,000 and are listed. After three other trainers
  fail for one attempt, two versions count the buggy sites, with 98% of the weight.
- **Cause:** In the retry's [calibration](decision-calibration-under-limits.md), a cluster and the omitted sites may together be half of the sample.
  The two large sites exceed that, so they count toward the typical size and raise the limit. The main run's fit has the same bound.
- **Test:** `test_retry_excludes_listed_outliers_beside_large_sites` in `tests/deterministic/test_outlier_retries.py` is an expected failure.
