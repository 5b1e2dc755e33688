# SEC-42: Three small absent sites turned the retry rule off

- **Found by:** an independent test of the retry rule, run by a model.
- **Symptom:** The first version after a revert lacked three small sites, and was 0.002 steps from the old one. One dropout in the next round
  gave a large site's update to 0.12%.
- **Cause:** The leader counted differing sites to decide whether a version repeats another, and so asked for no comparison.
- **Fix:** Every version whose base already had an opened vector is followed by a calibration, and only the sites' comparison ends the chain. The case passes.
- **Test:** `test_rule_follows_a_version_that_only_small_sites_missed`.
- **Cost:** If the sites' data are alike, the rule and the calibrations can last for as many rounds as were reverted, although the survivors differ.
