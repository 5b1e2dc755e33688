# WRONG-16: `site check` passed a site that refused every round

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** All lines were `ok` with a forked chain or a full disk.
- **Cause:** It compared only version numbers, and never looked at the file system.
- **Fix:** It compares the pinned manifest's digest, and checks write access and free space, without writing.
- **Test:** `tests/site/test_check.py`: `test_check_fails_for_a_site_that_cannot_take_part`.
- **Cost:** None.
