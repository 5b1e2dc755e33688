# PROM-96: Sites stay with a slow replica, and a recovered one stays idle (open)

- **Found by:** An independent test at full size, run by a model.
- **How it shows:** A round took 591 s, and a live site was cut off.
- **Cause:** Sites are not spread by the replicas' capacity, unless one is slow enough to count as degraded.
- **Test:** `test_slower_replica_has_its_share_of_the_sites`, an expected failure.
