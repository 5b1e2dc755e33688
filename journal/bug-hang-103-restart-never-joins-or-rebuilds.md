# HANG-103: a restart never joined or rebuilt beside a broken link

**Found by.** An independent test of the replicated core, in four cases.

**How it showed.** With one link down, or beside a lossy replica, a restarted member waited for as long as the fault lasted.

**Cause.** The choice between a join and a rebuild depended on which etcd members ran. A removed replica counted toward that majority,
a failing join had no fallback, and a replica whose etcd ran never coordinated.

**Fix.** One rule of progress, a refusal only by replicas that can release, a join through one peer, and a copy from reachable sources
first. [liveness.md](liveness.md) describes them.

**Cost.** While a replica is absent, each other supervisor reads etcd's record once a second.

**Tests.** `tests/deterministic/supervised/test_liveness.py`.

**The reproduction.** The script for a restart with the leader's link down first waits for the follower's removal, which was HANG-101. A copy
that waits 20 s instead has the same trigger and check. With dropped large packets, the follower is still removed, and the script is unchanged.
