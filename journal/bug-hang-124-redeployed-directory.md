# HANG-124: After a redeployment of the working directory, no new trainer process started

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** The directory of `site run` was deleted and created again. After the next failed call, each round logged
  `No such file or directory`.
- **Cause:** Each new process asked for the agent's working directory, and inherited the deleted one.
- **Fix:** The path is resolved at the start, and each new process of a trainer, task or evaluator runs in it. If the
  directory was only renamed, the process follows it as before.
- **Test:** `tests/site/test_trainer_standby.py`: `test_new_process_follows_a_redeployed_working_directory`.
- **Cost:** None.
