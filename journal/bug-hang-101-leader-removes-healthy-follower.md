# HANG-101: one failing leader stopped the two healthy replicas

**Found by.** An independent test of the replicated core.

**How it showed.** The leader stopped hearing one follower, and 3 s later the other. The two followers published nothing for 120 s.

**Cause.** The leader removed the first follower on its own evidence. The members were then itself and the second follower.

**Fix.** If a direct offer fails or takes 0.5 s, the leader also asks another replica to pass on the entry from its own ledger, and counts
the receipt. So only a replica that nobody reaches is removed. [liveness.md](liveness.md) has the other options.

**Cost.** Two small requests a second for each dead replica. A replica whose offers take over 0.5 s gets some entries twice.

**Test.** `test_connected_majority_publishes[leader_fails_in_two_steps]`.
