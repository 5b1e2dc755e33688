# LOSS-101: a `restore` that failed on a full disk had taken effect

**Found by** an independent test of the operator's tools.

**Symptom.** The command exited with 1 and `No space left on device`. The next start discarded three versions.

**Cause.** The first copy of the recovery entry is the commit, and up to six writes followed it. Nothing removed the entry after their failure. `recover` shares that code.

**Fix.** After any exception, `commit_recovery_entry` restores the small files in reverse order and deletes the entry. If that fails too, or an unconverted store has already moved, the error says that the entry may take effect.
The report is computed before the commit, and the deletion of the list of copied entries, which the next start repeats, cannot fail the command.

**Rejected.** Writing the entry last: a kill after the new salt would disable the detection of a rollback without any recovery.

**Cost.** None.

**Tests.** `tests/administration/test_failed_recovery.py` fails each fsync of both commands in turn.
