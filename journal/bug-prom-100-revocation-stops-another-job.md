# PROM-100: `authority revoke` stopped a further job instead of refusing

- **Found by:** An independent test of the operator's tools, run by a model.
- **How it showed:** The revocation took effect, and a note said that the job with `sample_size=5` waits.
- **Cause:** Only the default job's policy was checked.
- **Fix:** Every recorded job is checked, except those that the cluster has archived or lacks. With `--offline`, all are. `--allow-stall` still revokes at once.
- **Cost:** One status request for each job.
- **Test:** `test_revocation_is_refused_only_for_a_job_that_still_trains`.
