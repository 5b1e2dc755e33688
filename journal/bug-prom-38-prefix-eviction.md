# PROM-38: Prefix eviction

- **Found by:** an independent test of the nodes under faults, run by a model.
- **Symptom:** A node that is short of space can delete more partial uploads than it must, and their sites send them again.
- **Cause:** In `evict_prefixes`. Found by reading.
- **Fix:** None yet; the bug is open.
- **Test:** None yet.
- **Cost:** None.
