# PROM-126: One site's nonnegative embedding tripled all uploads

- **Found by:** An independent test of the fix of WRONG-67, on real processes.
- **Symptom:** An embedding was initialized from 0 to 0.1, and only the smallest site left it nonnegative. Uploads took 16 MB instead of 5, and a site with 2 Mbps was cut off.
- **Cause:** One site's flag made the plan provide for the dropout of all others.
- **Fix:** That mechanism is removed; see [outlier-medians.md](outlier-medians.md).
- **Cost:** WRONG-67 is open as before that fix.
- **Test:** `test_one_nonnegative_result_does_not_widen_a_sparse_embedding`.
