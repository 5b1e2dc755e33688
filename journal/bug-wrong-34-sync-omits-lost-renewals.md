# WRONG-34: Sync omits lost renewals

- **Found by:** an independent test of the operator's tools, run by a model.
- **Symptom:** `sync` succeeds without sending renewals that a single replica has lost.
- **Cause:** `sync` does not check that the file exists.
- **Fix:** None yet; the bug is open.
- **Test:** None yet.
- **Cost:** None.
