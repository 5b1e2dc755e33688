# PROM-26: a stalled staging file system cost the node's sites

**Found by** an independent test of the clients' record, run by a model.

**Symptom.** With `data/staging` frozen on one follower, its sites missed the deadline before the node counted as lost.

**Cause.** The disk probe touched only `data/`, and staging may be another file system.

**Fix.** The probe also lists `data/staging` and creates an unnamed file there. It does not fsync, because uploads never do.

Other silent failures on the path of an upload were fixed with it. An error in listing or creating staged files is reported as the node's failure.
Failed deletions and a run's first failed mirror are logged as warnings. The core answers a worker after an unexpected exception, and a site
withdraws after one in its upload task.

**Tests.** `test_disk_probe_includes_a_stall_of_the_staging_directory`, `test_unreadable_staging_directory_is_reported_until_it_recovers`,
`test_failed_deletions_are_logged_and_do_not_stop_the_others`, `test_failed_upload_ends_in_a_withdrawal_that_does_not_blame_the_trainer`.

**Cost.** A few system calls in each probe interval.
