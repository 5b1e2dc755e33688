# TEST-4: The test of "at most 20 seconds" omitted the cases that exceed them

- **Found by:** An independent review of the tests' history, run by a model.
- **Cause:** 8d25e7f chose three passing cases.
- **Fix:** `test_degraded_replica_adds_at_most_20_seconds_with_every_seed` in `tests/deterministic/test_schedules.py` runs a slow disk, both throttles and
  a cut path with five seeds each. They added up to 27 s; [judging-by-commits.md](judging-by-commits.md) has the causes and the gains.
- **Noise:** A killed site closed or reset its connection at random, independently in the faulty run and in its baseline, which moved a result
  by 5.5 s. The seed now decides for both.
- **Result:** None of 288 runs of all faults exceeds 20 s; the worst adds 19.5. That is no bound: a site that is killed while it changes nodes is awaited
  like a live one, and earlier sweeps had such a run of 20 to 22 s in about every hundred.
- **Open:** With real processes on a loaded machine, a leader at 0.1 Mbps has added up to 28 s. The handshakes of its reconnecting links are not scaled down with the model.
