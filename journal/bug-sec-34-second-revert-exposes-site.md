# SEC-34: A second revert published one site's update

- **Found by:** an independent test of the sites and adapters, run by a model.
- **Symptom:** With one earlier dropout, two reverts published a version that gave that site's update to 1e-5.
- **Cause:** Sites kept applying the first revert's shift, and so reported the set of an unrelated base. The rule permitted
  any set that equalled a reported one, although it differed from the true one by one site.
- **Fix:** A shift ends at the next revert, and an equal set must still differ enough from each other revealed set.
  After SEC-37, [a comparison of values](retry-design.md#which-bases-are-equal) replaced the shift.
- **Test:** `test_second_revert_ends_the_shift_of_the_first` and
  `test_equal_set_is_refused_if_another_revealed_set_differs_by_one_site`.
- **Cost:** If two known sets differ by fewer than three sites, neither may be opened again. A small federation then waits
  for `retry allow`.
