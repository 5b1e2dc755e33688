# PROM-125: The only site with data in one column was excluded permanently

- **Found by:** An independent test of the fix of WRONG-27, on real processes.
- **Symptom:** One site had a deviation of 300 in a column of a batch normalization that was 0 elsewhere. It exceeded the limit of `diverged_vector_count` in every round.
- **Cause:** The count judged whole tensors, and the other 31 columns made the vector regular at the other sites.
- **Fix:** That mechanism is removed; see [outlier-medians.md](outlier-medians.md).
- **Cost:** WRONG-27 is open as before that fix.
- **Test:** `test_only_site_with_data_in_one_column_of_a_statistic_is_counted`.
