# HANG-18: a recovered follower shielded a slow leader

**Found by.** An independent test of the clients' record, run by a model.

**How it showed.** Attempts aborted until the hold time of the healthy follower ended.

**Cause.** Three replicas allow one verdict, and the node that had it kept it.

**Fix.** A node with a confirmed, current suspicion precedes one that is merely held.

**Test.** `tests/protocol/test_health.py`.

**Cost.** The held node returns early.
