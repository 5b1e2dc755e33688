# WRONG-33: Dry run misses damage

- **Found by:** an independent test of the operator's tools, run by a model.
- **Symptom:** `restore --dry-run` prints "Verified" although a copy of the index or the parity files are destroyed.
- **Cause:** The verification does not report damage to redundant files.
- **Fix:** None yet; the bug is open.
- **Test:** None yet.
- **Cost:** None.
