# PROM-16: `site check` failed beside a trainer that renames files

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** It exited without a remedy or JSON.
- **Cause:** `shutil.copytree` fails for a file that vanishes or is not regular.
- **Fix:** The copy skips those. Any other error is a finding.
- **Test:** `tests/site/test_check.py`: `test_check_skips_files_that_vanish_or_are_not_regular`.
- **Cost:** None.
