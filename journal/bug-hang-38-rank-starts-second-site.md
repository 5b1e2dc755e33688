# HANG-38: A rank started a site of its own

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** Rank 0 exited because another process held its directory.
- **Cause:** A rank tried once to reach the agent. Before the first `Site.run` of rank 0, or between two, none listens.
- **Fix:** A process with a nonzero `LOCAL_RANK`, whose parent runs the same interpreter, waits while that parent lives. An
  agent closes its listener before it disconnects the ranks.
- **Test:** `tests/integration/test_trainer_processes.py`: `test_rank_waits_for_each_agent_of_rank_0`.
- **Cost:** None.
- **Corrections after an independent test:** The same interpreter also matched a launcher of separate sites, so the command
  must now match. A rank that arrived after rank 0's run had ended waited for ever; rank 0 now marks each finished run.
