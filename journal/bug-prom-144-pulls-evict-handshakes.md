# PROM-144: With five distant replicas, a version's pulls evict each other's handshakes

- **Found by:** An independent test of the replication. It is a regression of the speed work.
- **How it showed:** Five replicas 140 ms apart, with a limit of 4,096 descriptors and no fault. In three of four runs, 3 to 10 of 16 pulls failed. The fallback stored every blob, but the step `replicate` took 2.5 s instead of 0.5 s.
- **Cause:** A pull was sized so that the listener accepts two. Four pulls opened 452 connections, and the listener aborts the oldest handshake beyond 256.
- **Fix:** The limit is divided among all distant replicas. Three replicas are unchanged. The script then had no failed pull in three runs.
- **Test:** `test_pulls_of_four_distant_replicas_fit_the_handshake_limit`.
