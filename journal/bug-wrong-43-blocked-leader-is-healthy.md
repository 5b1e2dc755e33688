# WRONG-43: a single replica that could not write its disk reported `healthy`

- **Found by:** An independent test of the coordinator's core, run by a model.
- **Symptom:** The disk became read-only or stalled between two attempts. None opened in six rounds, while `status --check` exited with 0 and no alert matched.
- **Cause:** The scheduler stops counting when it proposes an attempt, and the commit retries without a bound. Reads still work, so the replica keeps leading.
  With peers it would count as lost.
- **Fix:** `status` reports `attempt_overdue` if the leader has planned no step for 40 s between attempts. That covers every wait of its one committing task.
- **The same mistake:** Any warning about training, such as one aborted attempt, hid an overdue opening. Now only another stall does.
- **Tests:** `tests/deterministic/test_blocked_leader.py`. The original case passes with a read-only, a stalled and a full disk.
- **Cost:** None. `/readyz` stays 200, because the node still accepts sites and serves reads.
