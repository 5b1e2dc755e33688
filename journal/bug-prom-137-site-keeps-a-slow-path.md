# PROM-137: A site kept a slow path while its node announced a full link

- **Found by:** An independent test of the placement's fixes, run by a model. It was a regression of eb5a6175.
- **How it showed:** Every replica's link had a queue, and one site's path to its own node fell to a sixth of its rate. The site stayed, and was excluded in three of five runs.
- **Cause:** On a full link, a site left the decision to the weights. One slow site lowers no weight.
- **Fix:** That exception is removed. The finder's script passed in two of two runs.
- **Cost:** Under a common overload, a transfer below half of its rate may change its node once, as in 0.4.0. Four jobs were not measured again.
- **Test:** `test_slow_transfer_leaves_a_node_that_announces_a_full_link`.
