# WRONG-63: A stopping trainer overwrote a confirmed restore

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** `site state restore` succeeded just after SIGTERM. The next call started from the interrupted call's
  state.
- **Cause:** The agent released the job's lock before its trainer had ended, and the trainer wrote the current file.
- **Fix:** A trainer writes only its pending directory, which the restore deletes. The agent's own commits end before it
  releases the lock. See [the design](state-commit.md).
- **Test:** `tests/site/test_state_generations.py`: `test_restore_outlasts_a_call_that_is_still_running`.
- **Cost:** None.
