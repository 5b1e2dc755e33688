# PROM-97: after a recovery, a further job's scheduled evaluation failed for good

**Found by** a review of the design.

**Symptom.** The evaluation that had been open at the failure ran again, failed with "site(s) restarted during the task", and was never repeated. That of the default job succeeded.

**Cause.** `authority sync` installs the incarnation first, and the further jobs' policies afterwards. Rounds waited for the job's own policy, but evaluations only for the incarnation.

**Fix.** Both use `is_policy_confirmed`. It has no cost.

**Test.** `test_open_evaluation_runs_again_after_a_recovery`, for both jobs.
