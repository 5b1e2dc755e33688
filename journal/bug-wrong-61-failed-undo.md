# WRONG-61: An undo that the disk refused was never repeated

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** A call saved and failed while the disk was full or read-only. The next call trained from its state.
- **Cause:** The error was only logged, and the marker of the open call was deleted.
- **Fix:** A failed call needs no write at all, because its state never became current. See [the
  design](state-commit.md).
- **Test:** `tests/site/test_state_generations.py`: `test_late_write_of_a_failed_call_reaches_no_reader`,
  `test_disk_error_at_any_step_leaves_one_whole_state`.
- **Cost:** A site that cannot commit its state withdraws instead of uploading.
