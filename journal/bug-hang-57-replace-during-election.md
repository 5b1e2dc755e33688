# HANG-57: Replace during election

- **Found by:** an independent test of the operator's tools, run by a model.
- **Symptom:** While no leader answers, `coordinator replace` skips its check for a running majority, and can revoke a second
  replica of three.
- **Cause:** The check is skipped when the status cannot be read.
- **Fix:** None yet; the bug is open.
- **Test:** None yet.
- **Cost:** None.
