# HANG-20: a rejoin copied the leader's corrupt record

**Found by.** An independent test of storage, run by a model.

**How it showed.** The rejoining replica copied the same record every 3 s. When the leader found it too, both stopped.

**Cause.** A learner's snapshot comes from etcd's leader, and a member with a corrupt record stopped at once, although its log and
vote were intact.

**Fix.** A damaged member stops serving, moves etcd's leadership to a peer with an intact copy, and votes until the others are a
quorum without it. Only then does it rejoin.

**Test.** `test_rejoin_replaces_a_copy_of_the_leaders_damage`.

**Cost.** A rejoin from a damaged leader takes two copies.
