# SEC-31: A terminated `site check` left private state behind

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** The copy of `data/trainer` stayed in the temporary directory.
- **Cause:** SIGTERM ended the process without unwinding.
- **Fix:** The check handles SIGTERM as `site run` does.
- **Test:** `tests/site/test_check.py`: `test_terminated_check_deletes_its_copy_of_the_private_state`.
- **Cost:** None.
