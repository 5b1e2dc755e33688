# HANG-123: One unreadable generation excluded a site for good

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** One inode under `data/generations` was damaged. Every call failed, and so did `site state list` and
  `restore`.
- **Cause:** Each commit compared the newest generation with the current state and measured all of them, and let their
  errors escape.
- **Fix:** An unreadable generation is not current, has no size, and is listed as corrupt. A failure to delete it is
  ignored.
- **Test:** `tests/site/test_state_generations.py`: `test_unreadable_generation_blocks_no_call_and_no_command`.
- **Cost:** In `site state list --json`, such a row's `saved_at` and `size_bytes` are null.
