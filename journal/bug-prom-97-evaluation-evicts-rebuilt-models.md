# PROM-97: The models of one evaluation evicted each other

- **Found by:** A review of the design.
- **How it showed:** An evaluation may name 16 old versions, but a node kept four rebuilt models. Sites at different models made it rebuild each again between their range requests.
- **Cause:** The cache evicted by age alone.
- **Fix:** Models that an open task names are not evicted, and do not count toward the four.
- **Cost:** Those models take disk space until the node's first rebuild after the task. A node with a full disk still holds only two, in memory.
- **Test:** `test_models_of_an_open_evaluation_are_rebuilt_once`.
