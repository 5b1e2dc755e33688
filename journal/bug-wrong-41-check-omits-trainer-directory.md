# WRONG-41: `site check` passed a site that could not save its trainer's state

- **Found by:** an independent test of the sites and adapters, run by a model.
- **Symptom:** Another user owned `data/trainer`. The check passed, and every round then failed with `PermissionError`.
- **Cause:** The check omitted that directory, and trains on a writable copy.
- **Fix:** It must be writable if it exists.
- **Test:** `test_check_fails_for_a_site_that_cannot_take_part`.
- **Cost:** The check also fails for a trainer that never writes there.
