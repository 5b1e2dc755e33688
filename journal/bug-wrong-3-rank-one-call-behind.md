# WRONG-3: A rank trained on the previous model after one exception

- **Found by:** an independent test of the adapters, run by a model.
- **Symptom:** The ranks' base versions were [2, 1], [3, 2] and so on, and version 3 was 14.25 instead of 14.
- **Cause:** Rank 1 still waited in the failed call's collective operation, which the next call of rank 0 completed.
- **Fix:** A call begins only once every rank has answered the previous one. After a success the wait is bounded like a hung
  call. After a failure it ends in 5 s; `site run` then replaces the process group. `Site.run` cannot replace its caller, so
  it withdraws and logs the remedy.
- **Test:** `tests/integration/test_trainer_processes.py`: `test_ranks_never_combine_different_calls`.
- **Cost:** Under `Site.run`, such a site stays out until its script restarts.
