# PROM-3: After a restart, the deadline left no time for the upload

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** Under 1 s remained for an upload of 10 s.
- **Cause:** An unmeasured rate counts as infinite, and the call began before the probes ended.
- **Fix:** The call waits for the probes as long as the shares do. If they take longer, the trainer gets an eighth of the
  time left.
- **Test:** `tests/site/test_trainer_deadline.py`: `test_call_waits_for_the_upload_rate`.
- **Cost:** A site without a rate starts to train up to 5% of `round_seconds` later.
