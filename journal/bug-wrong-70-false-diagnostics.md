# WRONG-70: `status` and the dashboard gave wrong causes

- **Found by:** An independent test of the dashboard, run by a model.
- **How it showed:** A trainer that raised was reported as timed out beside another organization's hung one. Online sites that lacked a job were "not connected". At the end of an attempt, the live round named a version that was one too high.
- **Cause:** One most common reason stood for all exclusions. The diagnosis knew only the job's own sessions. The report joined an attempt of one read with the head of a later one.
- **Fix:** Each reason has its own sites and remedy, and the leader compares with the sessions of all jobs. A report drops an attempt whose version its head already has.
- **Cost:** None.
- **Tests:** `test_each_reason_has_its_own_sites_and_remedy`, `test_status_tells_absent_sites_from_those_that_run_other_jobs` and `test_attempt_that_publishes_during_the_report_is_not_shown_as_open`.
- **See also:** [missing trainers and an unconfirmed leader](bug-wrong-70-trainers-and-quorum.md).

| Further part | Cause | Fix | Test |
| --- | --- | --- | --- |
| A supervisor showed `serving` before its replica voted. | It meant only that etcd had a leader. | It stays `rejoining`, and reads the tail four times a second until that names it as a voter. The tests' helpers accept that state, so that no fault comes later than before. | `test_returning_replica_is_serving_only_once_it_votes` |
| `restore --dry-run` called a killed but whole backup damaged. | `backup.json` was written after `backup.bin`. | The copy is written first, as `backup.json.new`, and renamed last. Either name counts. | `test_dry_run_accepts_a_run_that_was_killed_between_its_index_files` |
| Hung buckets were blamed on the replicas. | The client gave up on BUSY replies before any replica's read had timed out. | A BUSY reply for an archived version counts as an outage of the archive. | `test_archive_outage_is_not_reported_as_a_lost_majority_or_a_missing_file` |
