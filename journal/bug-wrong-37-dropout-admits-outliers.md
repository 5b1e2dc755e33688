# WRONG-37: one dropout admitted sites that were listed as outliers

- **Found by:** an independent test of the outlier rule, run by a model.
- **How it showed:** 3 of 9 sites were left out for 1e6-fold updates. A healthy site stopped, one attempt aborted, and the next counted all three.
- **Cause:** Too few survivors with any outlier lead to a calibration. There, an upper cluster could hold 36% of the *survivors*, and 3 of 8 is more.
- **Fix:** The bound is 36% of the sample. The calibration stays, because without it a common jump and one dead site could stop training for good.
- **Test:** `test_absent_sites_do_not_make_outliers_typical` in `tests/protocol/test_outliers.py`. The finder's case passes.
- **Cost:** Attempts abort until enough healthy sites are back.
