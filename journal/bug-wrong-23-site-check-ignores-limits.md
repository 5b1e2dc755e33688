# WRONG-23: `site check` ignored the signed limits

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** It passed a site that `max_sample_count` kept out of every round.
- **Cause:** The check never applied the policy to the trainer's result.
- **Fix:** It calls the function that precedes an upload.
- **Test:** `tests/site/test_check.py`: `test_check_applies_the_signed_limits`.
- **Cost:** None.
