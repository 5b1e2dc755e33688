# HANG-92: replicas that restarted under etcd's quota alarm never served

- **Found by:** An independent test of the coordinator's core, run by a model, with a lowered quota.
- **Symptom:** Every supervisor stayed in `starting`, with `database space exceeded`.
- **Cause:** The alarm outlasts a restart and refuses the barrier's write. Only a member that had passed the barrier disarmed it.
- **Fix:** Every running member checks for the alarm.
- **Test:** `test_replicas_serve_after_a_restart_under_the_quota_alarm`. The original case passes.
- **Cost:** One more local status request every 5 s.
