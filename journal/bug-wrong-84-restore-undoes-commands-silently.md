# WRONG-84: `restore` silently discarded a revert that a surveyed disk held

**Found by** an independent test of the fix of WRONG-57.

**Symptom.** A revert followed the backup at the same version. `restore` beside a running replica named nothing, and training resumed from the rejected model.

**Cause.** The command compared only head versions, but its recovery entry marked each surveyed head as reviewed. It also kept the command log and the privacy spending of its own disk only.

**Fix.** It reads the chain of each surveyed disk (`administration/recovery/later_records.py`). Commands and task results that the backup lacks are named, and are discarded only with `--yes`.
The command logs, privacy spending and revocations of all those disks stay.

**Rejected.** Keeping the commands in force: `recover --from` does that, and `restore` is the way to undo them. Leaving such a head out of the review: the restore would then have no effect after the operator had confirmed it.

**Cost.** `restore` downloads a running peer's chain, and needs `--yes` after any later command. The log also has commands that an earlier restore has undone, and those are named again.

**Tests.** `test_restore_names_*` in `tests/administration/test_discarded_histories.py`.
