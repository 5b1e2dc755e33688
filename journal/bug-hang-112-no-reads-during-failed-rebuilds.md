# HANG-112: a replica without a quorum served no head and no backup

**Found by.** An independent test of the replicated core.

**How it showed.** After an interrupted rebuild, the remaining replica answered 503 for good. With nearly full disks, or beside an etcd
that could not start, a quarter of the reads failed.

**Cause.** A core ignored a released entry of an earlier generation. And each rebuild restarted the children, also if every launch failed.

**Fix.** The core serves that entry if its start entry has the same recoveries. After one launch without a leader, the children stay
read-only until the new cluster has one. If etcd exits for lack of space, the disk counts as full, and the reason says so.

The first version compared only the recovery IDs. A start entry also has those of rejected recoveries, so the schedule `rejected_recovery 100`
made a rolled-back replica serve its rejected entry, and restart in a loop. A recovery entry must now have the start entry's state too.

**Cost.** After a failed launch, the children start only after etcd's election instead of during it.

**Tests.** `test_replica_serves_reads_after_an_interrupted_rebuild`, `test_replica_serves_reads_beside_an_etcd_that_cannot_start`.
