# WRONG-72: an integer could be off by one although `error_bound` was 0

- **Found by:** An independent test of rounds, on real processes.
- **Symptom:** With a weighted update of 2^36 + 1, about one value in 65,000 was not the rounded average.
- **Cause:** A site adds an offset with 17 fraction bits before it rounds. From 2^36, float64 rounds the extreme offsets to a tie. The decoder assumed exactness up to 2^49.
- **Fix:** The bound is 0 only while the weighted sum of the largest changes is below 2^36. Above it, the version states the ordinary worst case. The accuracy floor held throughout.
- **Cost:** None.
- **Test:** `test_error_bound_is_zero_only_if_no_offset_changes_a_value`.
