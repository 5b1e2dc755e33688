# WRONG-87: a refused evaluation counted as an exact sum, and its remedy was invalid

- **Found by:** an independent test of the privacy fixes, run by a model.
- **How it showed:** Beside a private job, the leader refused an exact scheduled evaluation. `privacy report` counted it among the sums without noise, and the failure
  advised `evaluate_every=off`, which `settings set` refuses.
- **Cause:** The report counted every ended task. The value is `never`.
- **Fix:** `TaskRecord.is_refused` marks a task that no leader has started, and the report omits it. Other failed tasks still count, because a leader may have opened
  their sum; so does a refused one that the leader inherited.
- **Cost:** One field in a task's record.
- **Test:** `test_leader_runs_no_exact_evaluation_that_was_scheduled_before_a_job_became_private`.
