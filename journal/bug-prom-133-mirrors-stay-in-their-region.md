# PROM-133: Mirrors stayed in their region, whose loss then cut off live sites

- **Found by:** An independent test of the speed changes, run by a model. It predates them.
- **How it showed:** With five replicas as 2+2+1, the leader's region was lost at 58% of the uploads' bytes, and 5 of 25 slow sites were cut off. With only the leader killed, all counted.
- **Cause:** The mirrors went to the leader, or from the leader to its nearest peer, and earlier to the next name. Two replicas of one region so held each other's only copies.
- **Fix:** If the distant replicas are a majority, `Peers.list_other_nodes` puts them first. Otherwise the cluster would not survive the region's loss anyway, and the mirrors stay near.
  With one replica in each of three regions the order is unchanged, and so are the gains of [publication-path.md](publication-path.md).
- **Cost:** Those mirrors now cross regions. With five replicas, a distant leader got them until [PROM-141](bug-prom-141-mutual-mirrors.md).
- **Limit:** [PROM-139](bug-prom-139-aggregator-mirrors-in-its-region.md) covers the aggregators.
- **Test:** `test_mirrors_leave_a_region_whose_loss_the_cluster_survives` in `tests/coordinator/test_distant_replicas.py`.
