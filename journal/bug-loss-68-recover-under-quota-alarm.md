# LOSS-68: `recover` failed on a disk with etcd's `NOSPACE` alarm

- **Found by:** An independent test of the core, run by a model.
- **Symptom:** `recover` exited with `database space exceeded`. Only `restore` remained, which loses the versions after the backup.
- **Cause:** The alarm is stored in the database. Only a running replica disarmed it, which needs a quorum.
- **Fix:** The private etcd of an override compacts, defragments and disarms before the first write.
- **Test:** `test_staged_store_accepts_writes_after_the_quota_alarm`, on etcd 3.4.23 and 3.5.30. The original case passes.
- **Cost:** One defragmentation, if the alarm is set.
