# HANG-107: An entry above 1 MiB ended each leader in turn

- **Found by:** Independent tests of the limits and of bad input, run by models.
- **How it showed:** One site's `known_sums`, a task over 265,000 enrolled sites, or eight tensor names of 70,000 characters gave up to 29 crashes a minute.
- **Cause:** Those fields had no bound, and nothing handled the store's `ValueError`.
- **Fix:** A known set is at most a sample. A record keeps 200 characters of a tensor's name and 4,000 of an abort message. A task's record lists 30,000 omitted sites, rare reasons first,
  and counts the others. The upgrade drops oversized sets. If an entry is still too large, nothing was sent, so the term goes on: a command is refused, a task's outcome waits for the attempt's end,
  and a round's step is an [error of that job](bug-hang-108-one-jobs-error-ends-the-process.md).
- **Wrong guess:** Ignoring sets with an index beyond the roster. After a restore, sites know such sets rightly, and an existing test said so.
- **Cost:** Beyond 30,000 omitted sites, a result does not name them all.
- **Test:** `tests/protocol/test_record_sizes.py`, `test_long_tensor_names_reach_no_record` and `test_set_beyond_the_largest_sample_is_ignored`.
