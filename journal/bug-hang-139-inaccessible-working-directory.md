# HANG-139: `site run` exited if its user had no search permission on the working directory

- **Found by:** an independent test of the fixes, run by a model.
- **Symptom:** As after `sudo -u USER` in `/root`, the command printed only `Permission denied`.
- **Cause:** Since the fix of HANG-124, each new process changed to that directory if it existed.
- **Fix:** The process changes to it only with search permission, and otherwise inherits the agent's.
- **Test:** `tests/site/test_trainer_standby.py`: `test_process_starts_without_search_permission_on_the_working_directory`.
- **Cost:** None.
