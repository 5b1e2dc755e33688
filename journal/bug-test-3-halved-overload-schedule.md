# TEST-3: The overload schedule was halved after it failed

- **Found by:** An independent review of the tests' history, run by a model.
- **Cause:** 227818d cut the schedule from two overloaded versions to one. Its links had already been doubled, from 1.2 to 2.4 times
  the probe's limit to 2.5 to 5 times.
- **Fix:** `overload` has both versions again, keeps the tighter time limit for the first, and is back in `SEED_COUNTS`. Seeds 0 to 3
  pass. The first links are the kind `severe_overload`.
- **The remainder:** `severe_overload` failed with two or three of four seeds: a replica counted as lost for 11 to 17 s. Each fix uncovered the next cause.
  1. A checkpoint was late, because two copies of 1 MB shared a full link for 51 s. It now counts as late only while no blob is being copied.
     The probes and the stalled replication judge the link instead, so a node that reaches no peer is still found.
  2. A node subtracted each whole probe from its traffic, although a full link had sent a twentieth of it. A saturated node reported 13 kB/s of at least 84.
  3. A node counted its blobs when they entered a buffer, and so looked idle while that drained. Their receivers now count them.
  4. The probes take up to half of a link that barely passes them, so half of one flow's rate counts as busy.
- **Test:** `test_severe_overload_causes_no_verdict` in `tests/deterministic/test_schedules.py`. Seeds 0 to 5 pass.
- **Cost:** About 100 s of one core in the test suite.
