# HANG-120 (K56): a backup that held a discarded job could not be continued

**Found by** a review, and shown by an independent test of backups.

**Symptom.** After `recover --version JOB=none`, every run of `backup` into the same directory failed, so a timer no longer backed up the other jobs.

**Cause.** A backup has one index, and the next one would have made the job's last copy unrestorable. So the run [refused](bug-backup-of-a-discarded-job.md).

**Fix.** The run first hard-links the whole backup into its subdirectory `before-discard-JOB-DIGEST`, names it, and continues without the job. It does so only after a recovery that the backup has not seen, because a lagging replica may also lack a job.

**Cost.** One link for each file. A copy of the directory that does not preserve hard links doubles in size. On a file system without them, the run still refuses.

**Test.** `test_one_jobs_versions_are_discarded_only_on_request`.
