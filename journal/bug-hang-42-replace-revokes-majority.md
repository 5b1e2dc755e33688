# HANG-42: A majority of the replicas was revoked without `--allow-stall`

- **Found by:** An independent test of the operator tools, run by a model.
- **Symptom:** A second replica was revoked before the first one's successor had run, and neither successor could join.
- **Cause:** `revoke` counted replicas with a key, not running ones. `coordinator replace` and `approve --replace-key` had
  no check.
- **Fix:** While a leader answers, all three refuse unless a majority of connected replicas remains.
- **Test:** `tests/cli/test_credentials.py`, `test_no_command_revokes_one_of_two_running_replicas`.
- **Cost:** Without a leader, these commands wait for one more timeout. `--offline` cannot check.
