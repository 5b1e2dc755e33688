# WRONG-70: `status` and the dashboard gave wrong causes (partly open)

- **Found by:** An independent test of the dashboard, run by a model.
- **How it showed:** A trainer that raised was reported as timed out beside another organization's hung one. Online sites that lacked a job were "not connected". At the end of an attempt, the live round named a version that was one too high.
- **Cause:** One most common reason stood for all exclusions. The diagnosis knew only the job's own sessions. The report joined an attempt of one read with the head of a later one.
- **Fix:** Each reason has its own sites and remedy, and the leader compares with the sessions of all jobs. A report drops an attempt whose version its head already has.
- **Cost:** None.
- **Tests:** `test_each_reason_has_its_own_sites_and_remedy`, `test_status_tells_absent_sites_from_those_that_run_other_jobs` and `test_attempt_that_publishes_during_the_report_is_not_shown_as_open`.
- **Open, not yet attempted:** A site without a trainer is listed as closed (`test_site_without_a_trainer_is_not_listed_as_closed`). A supervisor shows `serving` before its replica votes, `restore --dry-run` calls a killed but whole backup damaged, and hung buckets can be blamed on the replicas.
