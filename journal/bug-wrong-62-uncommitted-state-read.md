# WRONG-62: Tasks and evaluators read a running or interrupted call's state

- **Found by:** an independent test of reports and of the clients, run by a model.
- **Symptom:** An evaluation stored a score from a state that the site then undid. After a restart, sums read that state
  until the site trained again.
- **Cause:** Functions read the directory that the running call wrote, and only the next call undid an interrupted one.
- **Fix:** `data/trainer` holds only committed state, and each task gets a snapshot of it. The agent recovers a job's
  state when it takes the job's lock, which also undoes a call that 0.4.0 left open. See [the design](state-commit.md).
- **Test:** `tests/integration/test_job_evaluation.py`: `test_state_of_a_running_call_is_not_visible`;
  `tests/site/test_state_generations.py`: `test_next_agent_discards_each_interrupted_call`,
  `test_snapshot_outlasts_a_commit`.
- **Cost:** A directory and up to three hard links for each task, or copies if `data/trainer` is another mount.
