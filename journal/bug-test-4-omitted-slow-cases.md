# TEST-4: The test of "at most 20 seconds" omitted the cases that exceed them

- **Found by:** An independent review of the tests' history, run by a model.
- **Cause:** 8d25e7f chose three passing cases.
- **Fix:** `test_degraded_link_adds_at_most_20_seconds` in `tests/deterministic/test_schedules.py` runs the throttled leader and follower
  of three replicas and the leader's cut path, with three seeds each. Only the time is an expected failure: an abort or an excluded
  live site fails the test.
- **Open:** They add up to 27.0, 11.0 and 21.5 s. A follower's cut path adds 21.9 s, and among five replicas a throttled leader 22.3 s and a cut path 20.6 s.
  Meeting 20 s is speed work, which was not tried.
- **Noise:** A killed site closes or resets its connection at random, in the faulty run and in its baseline, which moves a result
  by 5.5 s. With it, other faults measured up to 21.8 s with one seed of three: a hung process, a replica that is cut off or loses power,
  and a throttled follower or a cut path among five.
