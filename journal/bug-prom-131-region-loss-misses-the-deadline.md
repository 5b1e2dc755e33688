# PROM-131: A lost follower and one of its sites aborted an attempt that had enough uploads

- **Found by:** an independent test of the fix of PROM-122, run by a model.
- **Symptom:** In a round of 120 s with a hung trainer, the near follower and a site fell silent together. The leader awaited that site until 118.4 s, and the publication through a replica 80 ms away missed the deadline.
- **Cause:** Every site of a failed node got the second half of the reserve, and what remained for the publication came from measurements before the failover.
- **Fix:** The remainder allows for the current round trip to the nearest majority.
- **Undone:** Giving that half only to connected sites. An independent test showed that it cut off the live sites of a silent leader before they could reconnect, also at 600 s. Its test went with it.
- **Test:** `test_failover_leaves_a_distant_majority_more_time_than_the_measured_publications`.
- **Open, under PROM-95:** With the remaining replica 150 ms away and all uploads slow, the same faults abort the attempt, as they did before PROM-122.
