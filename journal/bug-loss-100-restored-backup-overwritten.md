# LOSS-100: A site discarded the backup that its owner had just restored

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** A site was stopped during a call, and its owner copied a backup over `data/`. The next call loaded the
  newer state, or none.
- **Cause:** The marker of the open call outlived the copy, and the undo took the restored file for that call's.
- **Fix:** A call writes to a pending directory, so no undo touches `data/trainer`. A pending file replaces only the state
  that its marker names. See [the design](state-commit.md).
- **Test:** `tests/site/test_state_generations.py`: `test_backup_that_is_restored_after_an_interrupted_call_is_loaded`,
  `test_pending_state_does_not_replace_what_the_owner_put_there`.
- **Cost:** None. A marker that 0.4.0 itself left is still applied once, with a warning and a copy of the replaced files.
