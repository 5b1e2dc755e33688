# SEC-32: a revert after a recovery forgot the sums of lost versions

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** After `recover --version 2` and `model revert --to 1`, one dropout gave that site's update to
  1e-5. So did a revert to a version that repeats a lost one.
- **Cause:** Sites matched lost bases by version number and by digest. A revert shifts the numbers, and a repetition has another digest.
- **Fix:** Sites compare a sketch of each base's values; see [the design](retry-design.md#which-bases-are-equal). The leader stores
  the sets that they report, so a later revert finds them in its history.
- **Test:** `tests/site/test_forked_sums.py`, and `test_reported_sum_outlasts_the_records_of_the_sites`, which fails on the code before the fix.
- **Cost:** After such a revert, a small federation waits for each survivor of the lost versions.
