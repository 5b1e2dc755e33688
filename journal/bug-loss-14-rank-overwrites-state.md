# LOSS-14: A further rank overwrote rank 0's saved state

- **Found by:** an independent test of the adapters, run by a model.
- **Symptom:** A private entry was 0, 1, 2, and 0 after a restart.
- **Cause:** Every rank runs the adapter with the same `data_directory`, and the last writer won.
- **Fix:** `StateFile`, which both adapters use, writes no file in a process that connected as a further rank.
- **Test:** `tests/integration/test_trainer_processes.py`: `test_only_rank_0_saves_state`.
- **Cost:** None.
- **Corrections after an independent test:** If only rank 0 failed, the other ranks kept that call's private values. A rank
  now restores the file when it has not changed since its previous call.
