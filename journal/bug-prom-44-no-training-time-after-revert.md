# PROM-44: A revert during a round left trainers no time

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** After a revert 1 s into a 60 s round, trainers that run until `context.deadline` got 0.2 s. The version was
  published after 1 batch instead of 27, with full sample counts.
- **Cause:** The new call waits for the abandoned one, which runs to the old deadline.
- **Fix:** If that wait leaves less than an eighth of the planned time, the site withdraws with `training_timed_out`. Planning
  the deadline after the wait would have left about 1 s.
- **Test:** `tests/site/test_trainer_channel.py`: `test_call_is_skipped_if_an_abandoned_one_used_up_its_time`.
- **Cost:** Such a site misses one attempt. If most of the sample does, a further attempt follows, with a whole window.
