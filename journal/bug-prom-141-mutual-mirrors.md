# PROM-141: Two of five replicas held all copies of some uploads

- **Found by:** An independent test of the coordinator's fixes, run by a model. PROM-141 was a regression of bc58d8e8, and PROM-142 predates it.
- **How it showed:** Five replicas as 2+2+1 had 20 slow sites. The leader and the holder of its mirrors lost power during the uploads. The sites of both were cut off, 11 and 7 in two runs, and the attempt aborted. 3a48a5dd cut off only the leader's.
- **Cause:** Distant followers mirrored to the leader, and the leader to the nearest of them (PROM-141). After the leader's loss they also paused their mirrors for two liveness timeouts. An upload has only one mirror (PROM-142).
- **Fix of PROM-141:** If two replicas may fail, each mirrors to the next name, past its own region as before, and none pauses. Up to four replicas behave as before.
  In the finder's script only the leader's 7 sites were then cut off, and none of the other replica's 6. That still aborted the attempt, with 13 survivors of the required 14.
- **Cost:** Five distant replicas rebuild fewer checkpoints from mirrors, because those no longer go to the checkpoint's first target. One of the two remote copies already was a whole sum. The publication was not timed again.
- **[PROM-142](bug-prom-142-one-mirror.md) is open.**
- **Tests:** `tests/deterministic/test_five_replica_mirrors.py`, with the expected failure, `test_no_two_of_five_replicas_mirror_to_each_other` and `test_five_replicas_replace_the_mirrors_of_a_lost_leader_without_a_pause`.
  The case `distant_leader` of `test_mirrors_leave_a_region_whose_loss_the_cluster_survives` required the faulty order, and now expects the next distant name.
