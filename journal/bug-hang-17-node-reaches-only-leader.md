# HANG-17: a node that reached only the leader kept its sites

**Found by.** An independent test of the clients' record, run by a model.

**How it showed.** Its uploads never committed. With an aggregator, `status` said `healthy`.

**Cause.** A node that heard a leader was ready, and could not hear a majority of verdicts. A replica judged only the aggregators
that linked to it.

**Fix.** Readiness requires links to a majority. Each replica also judges the nodes that the leader announces.

**Test.** `tests/deterministic/test_half_connected_nodes.py`.

**Cost.** A starting worker refuses sites until it has links to a majority.
