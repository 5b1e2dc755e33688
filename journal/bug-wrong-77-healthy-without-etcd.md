# WRONG-77: `status` was `healthy` while a returning replica's etcd could not start

**Found by.** An independent test of the operator's tools.

**How it showed.** In a rolling restart, one replica's etcd port was in use. `status` said `healthy`, the operator stopped the next replica, and training stopped.

**Cause.** A core stores entries without etcd, and so regains its vote. Only a probe noticed the absent etcd, some seconds later.

**Fix.** `status` already asks each supervisor for its state. It now warns unless that is `serving`, which a supervisor reports only after a linearizable read from its etcd.
A flag in the core's health report was rejected, because it would lag by a probe interval in both directions.

**Cost.** None. The leader's own list of problems still depends on the probe.

**Test.** `test_status_warns_as_soon_as_a_replica_without_etcd_has_its_vote`.
