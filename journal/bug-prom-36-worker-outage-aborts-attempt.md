# PROM-36: An outage of all workers aborted an attempt before its deadline

- **Found by:** A model developer's reading of the code and fault runs.
- **Symptom:** With one replica whose worker was killed repeatedly for 25 s, a round of 200 s aborted with `survivor_count=0`.
- **Cause:** The leader runs in the core. It gave the sites one failover to reconnect, although no worker could accept them.
- **Fix:** During a run, the sites' leases are suspended while no worker has a link to the leader, as they are without a majority.
  The attempt's deadline still applies.
- **Test:** `tests/deterministic/test_worker_outage.py`. The case above passes on real processes, and aborts without the fix.
- **Cost:** A site that dies during such an outage is awaited for one failover after it, at most 17 s.
