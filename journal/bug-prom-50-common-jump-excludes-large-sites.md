# PROM-50: an eightfold learning rate left out all large, healthy sites

- **Found by:** an independent test of the outlier rule, run by a model. The fix of WRONG-29 caused it.
- **How it showed:** 4 of 13 sites had 500 times the others' records and norms. When all norms rose eightfold, they were listed as outliers.
- **Cause:** An upper cluster was removed from the typical size even if it was healthy, so its limit was only 5 times its size.
- **Fix:** After a healthy cluster, a floating-point limit comes from all sites again, up to 32 times the other. The check within the run
  keeps an outlier from using that room: it refuses a norm of 7,000 typical ones. With 10,000, two sites at 1,000 hid one at 10,000.
- **Test:** `test_common_jump_keeps_a_healthy_minority_of_large_updates` and `test_healthy_large_updates_do_not_hide_an_outlier` in
  `tests/protocol/test_outliers.py`. The finder's case passes.
- **Cost:** Beside healthy large sites, an outlier can cost one attempt. Counts get no such room.
