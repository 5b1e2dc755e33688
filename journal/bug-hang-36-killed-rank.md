# HANG-36: A killed rank was never replaced

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** Rank 0's collective operation failed in every later call.
- **Cause:** Only the exit of rank 0 started a new process.
- **Fix:** `site run` replaces the process group when a call fails after a rank has exited. An exit alone is no reason,
  because a trainer may start new ranks in each call.
- **Test:** `tests/integration/test_trainer_processes.py`: `test_killed_rank_costs_one_version`.
- **Cost:** The site misses one version, as after a crash of rank 0.
