# LOSS-97: A copied backup overwrote a generation

- **Found by:** an independent test of rounds, run by a model.
- **Symptom:** After `cp` of a backup over the state file, `site state restore 3` reported success and gave state 1.
- **Cause:** A restore or an undo made the current file a hard link of the generation's.
- **Fix:** A file is linked into a generation only as it is replaced; every other transfer copies. Taking the job's lock
  separates the links that 0.4.0 left. A generation that was overwritten before then cannot be recognized.
- **Test:** `tests/site/test_state_generations.py`: `test_writing_into_the_state_file_changes_no_generation`.
- **Cost:** A restore copies the state.
