# WRONG-81: `sum --job default` added another job's saved state

- **Found by:** an independent test of the fix of WRONG-51, run by a model.
- **Symptom:** Sites that trained only `demand` and evaluated `default` summed the state of `demand`: 3000 instead of 3.
- **Cause:** The request could not tell `--job default` from an omitted option, for which a site uses its first job. That
  fallback also ignored the evaluated jobs.
- **Fix:** The signed request has `requires_job`, which `--job` and `Client(job=...)` set. The fallback counts evaluated
  jobs too.
- **Test:** `tests/integration/test_job_evaluation.py`: `test_sum_that_names_the_default_job_reads_no_other_jobs_state`.
- **Cost:** One field, which a site of 0.4.0 ignores.
