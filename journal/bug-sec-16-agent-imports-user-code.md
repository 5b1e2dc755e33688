# SEC-16: The agent imported the user's modules

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** A `statistics.py` beside the script ran in the process that holds the keys.
- **Cause:** `Site.run` passed all of `sys.path` to the agent, with the script's directory first.
- **Fix:** The agent gets the standard library first, and then only directories with installed packages. Moving the script's
  directory to the end would still expose optional imports, such as `aiodns`.
- **Test:** `tests/integration/test_trainer_processes.py`: `test_agent_imports_nothing_from_the_directory_of_the_script`.
- **Cost:** None.
