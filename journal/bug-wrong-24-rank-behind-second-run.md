# WRONG-24: A second `Site.run` paired rank 0 with an earlier call

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** Every later version was wrong.
- **Cause:** The first run ended while rank 1 waited in a collective operation, and the second agent did not know that rank.
- **Fix:** The agent reports which ranks are in a call, and the script passes them to its next agent. That one makes no call
  until each has reconnected or exited.
- **Test:** `tests/integration/test_trainer_processes.py`: `test_second_run_waits_for_a_rank_that_is_still_in_the_first`.
- **Cost:** None.
