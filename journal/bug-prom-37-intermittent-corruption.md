# PROM-37: Intermittent corruption

- **Found by:** an independent test of the nodes under faults, run by a model.
- **Symptom:** A node that corrupts staged uploads only intermittently is never judged degraded.
- **Cause:** In the node's count of corrupt uploads. Shown in a unit test.
- **Fix:** None yet; the bug is open.
- **Test:** None yet.
- **Cost:** None.
