# PROM-27: The documented repeat of an interrupted command failed

- **Found by:** An independent test of the operator tools, run by a model.
- **Symptom:** `config unset` and `coordinator replace` refused, and sent nothing.
- **Cause:** Both validated against the record that the first run had already changed.
- **Fix:** `config unset` accepts a key that only the cluster has. `coordinator replace` completes if the unused
  successor exists and the cluster lacked the revocation. Otherwise it still refuses, because the caller may intend to
  revoke that successor.
- **Test:** `tests/cli/test_credentials.py`, `test_repeated_command_sends_what_an_interrupted_one_recorded`.
- **Cost:** None.
