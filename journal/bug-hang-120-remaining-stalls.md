# HANG-120: Remaining stalls and unbounded resources (open)

- **Found by:** A review of the known issues. `docs/known-issues.md` lists the parts; [the backup's](bug-hang-120-backup-continues-after-discarded-job.md) is fixed, and the others have not been attempted.
- **Test:** `test_site_that_masks_wrongly_does_not_fail_a_private_task`, an expected failure. A failed checksum names no site, and a private task has two attempts, too few to isolate its group. HANG-34 and PROM-25 have the tests of two other parts.
