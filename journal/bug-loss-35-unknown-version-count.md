# LOSS-35: `restore` took an unknown version count for an older disk

**Found by.** An independent test of the disk guard, run by a model.

**How it showed.** A backup of version 1 was restored beside a running, recovered disk of version 3, without a refusal.

**Cause.** `version_count` was 0 after an override and in a `guard.json` of 0.2.0, which was read as "no versions". It also lags by up to a second.

**Fix.** An override records its count and log index. 0 means unknown, and `restore` refuses. Otherwise it compares an upper bound: the
count plus the log entries after it, each of which publishes at most one version.

**Test.** `test_restore_is_refused_beside_versions_that_no_checkpoint_counted`, for a recovered disk, an unknown count and a lagging one.

**Cost.** `restore` can refuse beside a disk that is in fact no later than the backup. The operator then stops that replica and repeats the command.
