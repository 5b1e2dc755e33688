# LOSS-2: an override repeated after a crash

**Found by.** An independent test of storage, run by a model.

**How it showed.** The replica chosen in `recover` was killed just after the others joined. On its return the head went from 13 to
6 on three intact disks.

**Cause.** The supervisor passed `--force-new-cluster` while a stored flag was set, and cleared the flag up to 1.5 s after the
first promotion.

**Fix.** The flag and the forced start are gone. The command already ran etcd as a cluster of one on its private copy, so the
second use was never needed. The disk now records itself as the only member, and starts under the ordinary rule.

**Test.** `tests/cluster/test_override.py`: `test_chosen_replica_that_crashes_does_not_repeat_the_override`, and
`test_override_completes_after_a_crash_at_each_step`. The case was adapted: it skips the checksum line of `guard.json`, takes a
recorded revision as the sign of a join, and drops the polls once etcd has started.

**Cost.** The chosen replica starts etcd only once a majority of the supervisors answers. It could not serve before that anyway.
