# LOSS-4: `recover` rolled back a serving majority

**Found by.** An independent test of recovery, run by a model.

**How it showed.** Following the manual after a snapshot of one replica took the cluster from version 6 to 2.

**Cause.** The manual's sentence had no condition, and neither `recover` nor `restore` asked the peers.

**Fix.** Both ask every supervisor, and refuse beside a serving majority (`cluster/override.py`). The chosen replica asks again
before it first answers a peer. The manual limits the advice to a single replica or a majority.

**Test.** `test_override_supersedes_a_serving_majority_only_once_that_is_stopped`, and
`test_refused_recover_on_a_stale_replica_leaves_the_running_ones_alone`. The first replaces a test that required the rollback.

**Cost.** To discard a serving majority's data, the operator must stop it, as the manual always said. A silent peer adds 3 s to
the command.
