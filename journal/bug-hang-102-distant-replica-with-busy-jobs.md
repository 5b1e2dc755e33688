# HANG-102: with several busy jobs, a distant replica was removed for good

**Found by.** An independent test of the limits.

**How it showed.** With 8 jobs and a replica 150 ms away, that replica never stored an entry. One kill then stopped the cluster.

**Cause.** The leader offers only its newest entry. The replica fetched the other jobs' states one by one, and discarded all if one
had been deleted meanwhile, which takes a second.

**Fix.** Each offer includes the entries since the replica's last receipt that the tail still needs, so a replica that follows
fetches nothing. One that returns fetches the rest concurrently, and keeps what it gets. Each of those is either replaced by an offered
entry or still exists, so it always catches up. A receipt for an earlier entry than the offered one now counts as progress.

**Cost.** Each core keeps its last 256 entries in memory, up to 8 MiB.

**Test.** `test_distant_replica_keeps_its_vote_beside_several_busy_jobs`.
