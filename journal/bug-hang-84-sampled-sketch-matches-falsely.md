# HANG-84: False matches of the sampled sketch kept the retry rule in force

- **Found by:** An independent test of the sites, run by a model.
- **Symptom:** After one revert of a mostly frozen table, one dropout of 8 sites stopped training ten versions later.
- **Cause:** The sampled section held none or few of the trained values, so distant versions were similar.
- **Fix:** Samples count only if every adjacent step changes them, in 8 buckets if all values can be compared too. Frozen weights beside trained statistics had the same mistake, so the statistics count if
  a step changes only them. The cases pass.
- **Test:** `test_repetition_ends_after_most_values_were_frozen` and `test_random_steps_of_one_row_make_no_other_version_similar`.
- **Cost:** Sketches of earlier builds of 0.3.0 count as missing.
