# HANG-145: `backup` refused its directory after an undone recovery

**Found by** an independent test of the undo, as a lead.

**Symptom.** After a recovery, `authority sync`, a backup and the undo, each run said that the backup holds a command which the cluster lacks.

**Cause.** The return dropped the log of the history that it ended, although every recovery is followed by at least that one command. `restore` already kept such a log.

**Fix.** The return keeps those records too, and [marks the tag commands](bug-loss-108-discard-after-restore-deletes-tag.md) among them. A backup with a version that the return discards is still refused.

**Cost.** `audit` lists commands that are no longer in force, as after a restore.

**Tests.** `test_backup_of_a_recovered_cluster_continues_after_the_return` and `test_three_replicas_return_to_the_discarded_versions`.

**A related lead, not reproduced.** `secagg backup` once hung in an upgrade test. 32 runs against three replicas of formats 1 to 4, from the start of their migration through a kill and a restart, took at most 6 s each on a loaded machine.
Every loop of the command is bounded, but each file that no replica has costs one whole `--timeout`, which can look like a hang.
