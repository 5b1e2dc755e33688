# PROM-36: Worker outage aborts attempt

- **Found by:** an independent test of the nodes under faults, run by a model.
- **Symptom:** An outage of all of the leader's workers can abort an attempt before its deadline.
- **Cause:** In the leader's handling of unavailable workers. Shown in simulation.
- **Fix:** None yet; the bug is open.
- **Test:** None yet.
- **Cost:** None.
