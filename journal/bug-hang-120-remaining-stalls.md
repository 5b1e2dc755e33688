# HANG-120: Remaining stalls and unbounded resources (open)

- **Found by:** A review of the known issues. `docs/known-issues.md` lists the parts; [the backup's](bug-hang-120-backup-continues-after-discarded-job.md) is fixed, and the others have not been attempted.
- **Test:** `test_wrong_masks_that_pass_the_tests_of_their_site_do_not_fail_a_private_task`, an expected failure; see [wrong masks](bug-hang-120-wrong-masks-fail-private-task.md). HANG-34 and PROM-25 have the tests of two other parts.
