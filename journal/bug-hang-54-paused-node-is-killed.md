# HANG-54: `cluster up` killed a paused node

- **Found by:** A model developer's reading of the code and fault runs.
- **Symptom:** A node that SIGSTOP paused for more than 1 s was killed, and stayed down.
- **Cause:** The launcher shares `start_process` with the supervisor, which kills a stopped child in order to restart it. The launcher restarts nothing.
- **Fix:** The launcher passes `kills_if_stopped=False`. The other two callers restart their children.
- **Test:** `tests/cli/test_paused_node.py`, on real processes.
- **Cost:** None.
