# HANG-40: one fast path hid the loss of a majority

**Found by.** An independent test of the clients' record, run by a model.

**How it showed.** Of five replicas, a leader with one usable peer was never replaced, and attempts aborted.

**Cause.** Each direction counted by its fastest path, although a blob needs a majority.

**Fix.** Each direction counts by the slowest path of the fastest majority of the replicas. The [progress
rule](bug-hang-19-leader-cannot-replicate.md) covers a busy leader.

**Test.** `tests/protocol/test_health.py` and `tests/deterministic/test_half_connected_nodes.py`.

**Cost.** None known. A slow majority path that still makes progress is excused while the node is busy.
