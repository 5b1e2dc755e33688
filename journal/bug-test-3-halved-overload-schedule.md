# TEST-3: The overload schedule was halved after it failed

- **Found by:** An independent review of the tests' history, run by a model.
- **Cause:** 227818d cut the schedule from two overloaded versions to one. Its links had already been doubled, from 1.2 to 2.4 times
  the probe's limit to 2.5 to 5 times.
- **Fix:** `overload` has both versions again, keeps the tighter time limit for the first, and is back in `SEED_COUNTS`. Seeds 0 to 3
  pass. The first links are the kind `severe_overload`.
- **Open:** `severe_overload` fails with seeds 1 to 3. None loses an attempt or a site, but a replica counts as lost for 11 to 17 s,
  "because it does not commit its uploads". In the two seeds that were traced, its peers had fallen below `Workload.flow_rate`, so
  `shares_overload` was false, while its own link was still full. Throughput excuses a late checkpoint only from 20 MB/s.
- **Why the checkpoint is late:** In seed 3, the node hedged its copy after 0.5 s, so two copies of 1 MB shared its full link for 51 s.
- **Not tried again:** Excusing it by any throughput. [overload-verdicts.md](overload-verdicts.md) rejected that, because a node that
  receives uploads and reaches no peer would stay until the deadline, which costs more.
- **Test:** `test_severe_overload_causes_no_verdict` in `tests/deterministic/test_schedules.py`, a strict expected failure over four seeds. Any other violation fails it.
- **Cost:** About 100 s of one core in the test suite.
