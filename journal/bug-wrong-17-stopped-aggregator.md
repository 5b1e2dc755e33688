# WRONG-17: a killed aggregator vanished from a `healthy` status

**Found by.** An independent test of the control tools, run by a model.

**Symptom.** The node was no longer listed, and no problem named it.

**Cause.** The leader knew only the replicas and the connected nodes.

**Fix.** The leader stores each aggregator that links, with its certificate, and expects it until that key is revoked.

**Test.** `tests/integration/test_status_records.py::test_stopped_aggregator_is_a_problem_until_it_is_revoked`.

**Cost.** A retired aggregator must be revoked. A new leader makes one more read.

**After a restore.** A later test showed the same symptom there. A backup now has the names, and `restore` takes their certificates from the
list that the authority has sent. The same test covers it.
