# LOSS-23: A delayed copy of a command undid a later one

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** A buffered `resume` arrived after a confirmed `pause`, and training continued.
- **Cause:** A command had no precondition.
- **Fix:** A command carries the random token of the status that preceded it, and the leader changes the token with each
  command. Command IDs would have needed stored state, and would not stop a command that timed out and was never
  repeated.
- **Test:** `tests/integration/test_delayed_commands.py`.
- **Cost:** Of concurrent commands, all but one repeat.
