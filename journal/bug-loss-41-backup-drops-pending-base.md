# LOSS-41: A backup dropped a pending revert

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** A version published during `backup` made it omit a confirmed revert. After a restore, training continued from
  the rejected model.
- **Cause:** The run listed the manifests first and read the status last. The status then had no pending base, and the list
  lacked the version that was trained from it.
- **Fix:** The status is read first, so a confirmed base is either pending in it or named by a listed manifest. The backup's
  time is that of its start. Without a leader, the note names the pending base too.
- **Test:** `test_base_is_kept_if_its_version_is_published_during_the_backup`. On real processes, a `backup` that was stopped
  with SIGSTOP while the next version was published lost the base before the fix, and keeps it now.
- **Cost:** The settings in a backup are those at its start, not at its end.
