# HANG-54: Paused node is killed

- **Found by:** an independent test of the nodes under faults, run by a model.
- **Symptom:** `cluster up` can kill a paused node and not restart it.
- **Cause:** In the launcher's supervision of its nodes.
- **Fix:** None yet; the bug is open.
- **Test:** None yet.
- **Cost:** None.
