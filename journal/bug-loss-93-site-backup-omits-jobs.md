# LOSS-93: The documented backup of a site omitted all jobs but `default`

- **Found by:** an independent test of the manual's workflows, run by a model.
- **Symptom:** The manual listed `data/trainer/` and `data/generations/`, but not `data/jobs/NAME/`. Its warning about
  `guard.bin` had the same gap.
- **Cause:** The list named files to include, and was written before jobs existed.
- **Fix:** The backup is now the whole directory without the guards, so a new file is included by default.
- **Test:** `tests/site/test_backup_instructions.py` applies the manual's exclusions to a site with two jobs.
- **Cost:** The backup includes the cached models.
