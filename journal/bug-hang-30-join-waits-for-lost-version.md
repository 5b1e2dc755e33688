# HANG-30: A joining site waited for a discarded version

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** After `recover --version`, it answered no request and logged no error.
- **Cause:** Its only request loop polled for manifests that no longer existed.
- **Fix:** Joining ends when a status shows that its attempt has ended. That also bounds the waits for a roster and for
  evidence.
- **Test:** `tests/site/test_lost_data.py`: `test_join_of_an_ended_attempt_does_not_wait_for_its_version`.
- **Cost:** None.
