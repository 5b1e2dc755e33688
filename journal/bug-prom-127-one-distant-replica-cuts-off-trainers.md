# PROM-127: One distant replica cut off a live trainer in every round

- **Found by:** an independent test of the fix of PROM-94, run by a model.
- **Symptom:** With one of three replicas 200 ms away and rounds of 60 s, a trainer of 46 s timed out at 42 s, although the later phases took 3 s.
- **Cause:** The reserve was 90 round trips to the farthest replica, but a commit awaits only a majority.
- **Fix:** Both reserves use the round trip to the nearest majority of the connected replicas.
- **Cost:** If the near follower fails during an attempt that also awaits a hung trainer, that attempt has no reserve for the distance, as in 0.4.0.
- **Test:** `test_one_distant_replica_takes_no_time_from_a_long_trainer`.
- **The same cause:** The first attempt's reserve made a slow site miss version 1 beside a replica 280 ms away. That case passes too.
