# HANG-120: Remaining stalls and unbounded resources (open)

- **Found by:** A review of the known issues. `docs/known-issues.md` lists the parts; [the backup's](bug-hang-120-backup-continues-after-discarded-job.md) and those below are fixed.
- **Test:** `test_wrong_masks_that_pass_the_tests_of_their_site_do_not_fail_a_private_task`, an expected failure; see [wrong masks](bug-hang-120-wrong-masks-fail-private-task.md). HANG-34 and PROM-25 have the tests of two other parts.

| Part | Cause | Fix and cost | Test |
| --- | --- | --- | --- |
| Commands waited if the leader could load no job's model. | It stepped down after a second, in case another replica had the files, and so did each successor. | A replica does so at most once in 20 s, and a single one never. Between, the standby drivers serve commands. A replica that alone has the files may lead up to 20 s later. | `test_commands_need_no_model_of_any_job` |
| After a single replica's rollback to before a job's creation, sites only logged an unknown job. | A site showed its receipt only to a known job. | It adds the receipt to its reports while the job is unknown, and the replica stops. A recovery that discards the job changes the salt. | `test_site_reveals_a_rollback_to_before_the_creation_of_its_job` |
| A backup failed wholly while no bucket answered. | Only a lost file was skipped. | The first outage skips all archived files of the run, which names them and exits with 1. The next run adds them. | `test_rounds_continue_while_the_buckets_hang_or_are_down` |
| AWS would refuse a model above 5 GB. | One PUT for each object. | A multipart upload above that size. It ran only on MinIO, with a lowered limit. | `test_object_above_the_limit_of_one_request_is_written_in_parts` |

A group with a lost delta still stays on the disks. That is intended: the buckets get only deltas and snapshots, so moving it would delete the last copies of the models after the gap.

**Open.** An upgrade waits for an absent member. [HANG-50](bug-hang-50-upgrade-with-absent-replica.md) has the two histories that no rule separates, and `test_upgrade_completes_without_a_member` is the expected failure.
