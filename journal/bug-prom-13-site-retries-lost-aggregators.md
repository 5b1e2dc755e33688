# PROM-13: a site retried lost aggregators and was left out

**Found by.** An independent test of scale, run by a model.

**How it showed.** After five of six aggregators went silent, a live site arrived after the leader had stopped waiting.

**Cause.** A timeout recorded a failure only for the first node, and the hedges were mostly aggregators.

**Fix.** Hedges try the replicas first, and silent ones are recorded. That made a site reconnect to its own node too early in a
stall of all nodes, so that node now gets one try in each cycle.

**Test.** `tests/site/test_connection_delays.py`.

**Cost.** A site whose first choice is silent uses a replica until the next round.
