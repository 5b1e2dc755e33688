# HANG-91: a slow scan of a running replica's log kept two restarted ones waiting

- **Found by:** A soak with seed 7, run by a model to find HANG-34's cause. Its first replica ran under `tracemalloc`, at a load average above 100.
- **Symptom:** At version 755 the other two restarted, and called the first unreachable until the run's timeout. Its supervisor grew from 9 to 21 threads.
- **Cause:** A running member scanned its last log segment for each request, and a peer waits 3 s. An abandoned scan kept running, and slowed
  the next ones. A full segment takes 0.66 s of CPU time here, extrapolated from 1.2 MB. With two peers asking, a host 2.3 times as slow suffices.
- **Fix:** One scan runs at a time, and its result is reused while all segments have the same digests. Without a quorum the log does not change, so a later request succeeds.
- **Rejected:** A longer timeout would delay each start beside a peer that has just failed. Modification times can miss a write in the same clock tick.
- **Tests:** `test_restarted_majority_serves_although_a_log_scan_outlasts_its_request`, `tests/cluster/test_log_position_reader.py`.
- **Cost:** Each such request hashes the segments, of 64 MB each.
