# LOSS-26: a flipped bit in `backup.json` corrupted the restore

**Found by.** An independent test of the operator's tools, run by a model.

**Symptom.** The restored cluster lacked a model, or had a changed setting or command log. With a syntax error, `backup
--full` failed too.

**Cause.** The index had no checksum and no copy, and `--full` trusted it.

**Fix.** `backup.bin` holds the index with a checksum, and `backup.json` is its fallback. Snapshots are required
whatever the index says. `--full` fetches the command log again, and replaces an unreadable index if the cluster has
every stored manifest.

**Test.** `tests/integration/test_operations.py::test_damaged_or_foreign_backup_is_refused_and_can_be_repaired`.

**Cost.** An edit of `backup.json` has no effect. An index of 0.2.0 is unchecked until the next run.
