# SEC-37: A set from an unrelated base demoted the true one

- **Found by:** an independent test of the sites and adapters, run by a model.
- **Symptom:** After a revert, and then a recovery or a nearly equal replacement, two versions gave one site's update to 2.8e-5.
  A second test got the same from a restore and a revert, without any dropout.
- **Cause:** Sites reported every base at a shifted version number. The leader took the first set as revealed, and the true one, a site
  away, as a trailer. A set that equals a revealed one is not checked against trailers.
- **Fix:** Sites report only [bases with similar values](retry-design.md#which-bases-are-equal). Reported sets no longer demote each
  other, so neither of two close ones may be opened. Both tests' cases pass.
- **Test:** `test_neither_of_two_close_sets_from_other_models_may_be_opened` and `tests/site/test_random_histories.py`.
- **Cost:** The round after a repeated version calibrates. A site's `guard.bin` holds 640 bytes for each sketch, up to 160 KiB.
