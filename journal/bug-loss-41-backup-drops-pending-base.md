# LOSS-41: Backup drops pending base

- **Found by:** an independent test of the operator's tools, run by a model.
- **Symptom:** A version published during `backup` can make it omit a confirmed revert that has not taken effect. After a
  restore, training continues from the rejected model.
- **Cause:** The backup reads the pending base and the head at different times.
- **Fix:** None yet; the bug is open.
- **Test:** None yet.
- **Cost:** None.
