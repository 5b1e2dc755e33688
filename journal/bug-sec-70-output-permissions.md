# SEC-70: model files became readable by every user

- **Found by:** An independent test of reports.
- **Symptom:** `save_model` wrote mode 644 under umask 077, and `model get` widened a file of mode 600. `sum` wrote its output with mode 600 under
  any umask.
- **Cause:** Each replaced its output with a new file in its own way.
- **Fix:** All of them, and the PyTorch adapter, use `open_replacement`. A new file follows the umask. An existing one keeps its mode, access control
  list and owner, from before the first byte is written. If its group cannot be kept, the group gets no access.
- **Cost:** The PyTorch adapter holds the serialized model in memory once more.
- **Test:** `tests/administration/test_output_permissions.py`.
- **Found after the fix,** by an independent test: the replacement kept the default access control list of its directory. It is now removed first (`test_replacement_inherits_no_access_control_list`).
