# PROM-14: A trainer's subprocesses got SIGKILL at once

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** A script could not save its checkpoint on SIGTERM.
- **Cause:** The group was killed as soon as its leader exited.
- **Fix:** After SIGTERM, the agent waits until the group is empty, for at most 5 s.
- **Test:** `tests/integration/test_trainer_processes.py`: `test_subprocess_of_the_trainer_can_handle_sigterm`.
- **Cost:** None.
