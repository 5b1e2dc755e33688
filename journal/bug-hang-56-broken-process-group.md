# HANG-56: A broken process group was never replaced

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** Rank 1 raised once, rank 0's collective operation timed out, and every later call failed.
- **Cause:** `site run` replaced the ranks only if one was busy or had exited. Here both were idle.
- **Fix:** It also replaces them after rank 0 raises while a further rank is connected. Waiting for a second failure
  would cost a second version. `Site.run` cannot replace its own process, so that script still needs a restart.
- **Test:** `tests/integration/test_trainer_processes.py`: `test_broken_process_group_costs_one_version`.
- **Cost:** A trainer with ranks restarts, without its in-memory state, even if the exception left the group usable.
