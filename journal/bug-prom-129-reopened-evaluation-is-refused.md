# PROM-129: Sites refused the scheduled evaluation that a recovery reopened

- **Found by:** An independent test of the fix of LOSS-95. The bug is older.
- **How it showed:** With `authority sync` within 30 s of the sites' reconnection, the evaluation failed with "0 site(s) can be counted".
- **Cause:** The reopened evaluation has the same task ID and a later policy. A site retains an ended task for 30 s, and refused the differing request finally.
- **Fix:** A verified invitation with a higher policy serial ends the retained task, and the site starts it again. A coordinator gains nothing: it could already omit the task for 30 s, and `TaskGuard.claim_evaluation` permits a version once for each policy.
- **Tests:** `test_sites_repeat_an_open_evaluation_that_a_later_policy_reopens` and `test_only_a_later_policy_supersedes_an_accepted_evaluation`.
