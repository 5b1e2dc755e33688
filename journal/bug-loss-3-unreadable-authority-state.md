# LOSS-3: `max_update_norm` made the authority's state unreadable

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** After the documented `settings set max_update_norm=1000`, every command that read `authority/state.bin`
  failed.
- **Cause:** `policy_values` did not allow a float, and msgspec checks types only when it decodes.
- **Fix:** The type allows it, which also opens the files that were already written. Each state is decoded before it
  replaces the file.
- **Test:** `tests/administration/test_authority_state.py` reads back every setting at its bounds and keywords, through
  `init` and through a change, and each type of trainer value. A new setting without values fails that test.
- **Cost:** None.
