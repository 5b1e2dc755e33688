# HANG-29: A trainer's exception ended the site

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** "Too many open files" ended `Site.run`, and `run_async` returned as if it had succeeded.
- **Cause:** The answer needs two descriptors, and was sent while the traceback still held the trainer's files. The thread of
  `run_async` dropped its exception.
- **Fix:** The frames are released and collected first. `run_async` raises any exception of its thread.
- **Test:** `tests/integration/test_trainer_processes.py`: `test_call_without_free_descriptors_costs_one_version`,
  `test_run_async_raises_an_error_of_its_thread`.
- **Cost:** None.
