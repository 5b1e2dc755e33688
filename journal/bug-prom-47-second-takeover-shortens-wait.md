# PROM-47: A second takeover halved the wait for live sites

- **Found by:** A model developer's reading of the code and fault runs: a search of 240 deterministic schedules with lasting faults on two of five replicas.
- **Symptom:** In one of them, a throttled leader and a slow follower caused three takeovers in a round of 20 s. Two live sites were left out as
  `disconnected`, 0.5 s before the leader heard of them.
- **Cause:** A leader passes the leases of disconnected sites to its successor, which adds only half a failover to them. They included the sites
  that this leader had not seen yet, although those had never left.
- **Fix:** While a leader awaits the sites that it has never seen, its hints omit them, so the next leader gives them a whole failover.
- **Test:** `test_second_takeover_gives_an_unseen_site_a_whole_failover`. The schedule passes with the fix. It was not shown on real processes.
- **Cost:** After two takeovers within 17 s, a site that died at the first is awaited for up to 8.5 s longer.
- **Not found:** The search was for a reported missed deadline after faults on two of five replicas. Neither it nor 200 `minority` schedules on five
  replicas showed one, and the code from before [PROM-41](bug-prom-41-checkpoints-wait-for-lost-leader.md) passed 160 and 200 of the same schedules.
