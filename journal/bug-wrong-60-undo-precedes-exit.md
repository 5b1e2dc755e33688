# WRONG-60: A late save of a failed call outlived its undo

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** A trainer saved in a thread and then raised. The next call loaded that state, and was counted.
- **Cause:** The agent undid the call, and only then ended the process, which had 5 s to finish its threads.
- **Fix:** A call writes to a pending directory, which gets a new name after a failure. See [the
  design](state-commit.md).
- **Test:** `tests/site/test_state_generations.py`: `test_late_write_of_a_failed_call_reaches_no_reader`.
- **Cost:** Under `Site.run`, a context from before a failure can no longer save; `save_state` raises.
