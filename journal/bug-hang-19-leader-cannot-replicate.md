# HANG-19: traffic excused a leader that could not replicate

**Found by.** An independent test of the clients' record, run by a model.

**How it showed.** Every attempt aborted in the keys phase, and all nodes looked healthy.

**Cause.** Any traffic, also that of a reader, excused a failed probe and a reported failure.

**Fix.** Each core counts the probe intervals in which too few replicas for a majority accept any blob bytes. After a liveness
timeout (at least 5 s) it reports that, and its own traffic is no excuse. Only slow disks or saturation at a majority are.
Reporting an ordinary failure was rejected: 20 MB/s of reads excuse one unless a probe fails too. A worker that cannot load a new
state for as long reports a failure, and the driver stops replicating at the deadline, so that it can abort.

**Test.** `tests/deterministic/test_half_connected_nodes.py`, with probes that always pass;
`tests/coordinator/test_replication_progress.py`.

**Cost.** If the workers of all peers accept nothing for that long, the leader changes without need.
