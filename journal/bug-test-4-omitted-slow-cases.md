# TEST-4: The test of "at most 20 seconds" omitted the cases that exceed them

- **Found by:** An independent review of the tests' history, run by a model.
- **Cause:** 8d25e7f chose three passing cases.
- **Fix:** `test_degraded_replica_adds_at_most_20_seconds_with_every_seed` in `tests/deterministic/test_schedules.py` runs a slow disk, both throttles and
  a cut path with five seeds each. They added up to 27 s; [judging-by-commits.md](judging-by-commits.md) has the causes and the gains.
- **Noise:** A killed site closed or reset its connection at random, independently in the faulty run and in its baseline, which moved a result
  by 5.5 s. The seed now decides for both.
- **Open:** Of 288 runs of all faults, two exceeded 20 s (20.5 and 22.4). A site left a leader that it could not reach, and was killed at once.
  Its old session then counted as connected until it timed out. Ending older sessions with the newest was rejected: after a takeover, the leader
  does not know which one is the newest. With real processes, a leader at 0.1 Mbps has added up to 28 s.
