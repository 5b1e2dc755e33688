# WRONG-18: `status` reported a replaced directory's certificate

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** It warned of an end date that no running node had.
- **Cause:** The local file overrode the leader's value.
- **Fix:** The leader's value goes first, and a directory with a revoked key is skipped.
- **Test:** `tests/administration/test_report.py`.
- **Cost:** None.
