# PROM-6: After the return to 0.1.0, the authority was unreadable

- **Found by:** An independent test of recovery, run by a model.
- **Symptom:** Every authority command failed on the state's format version.
- **Cause:** The first write replaced the only copy in the earlier format.
- **Fix:** That write keeps `state.bin.format-N`, and the manual puts it back. The case follows the manual, so it was
  run from a copy with that step.
- **Test:** `tests/administration/test_authority_state.py`,
  `test_state_of_an_earlier_release_is_kept_for_a_return_to_it`.
- **Cost:** Changes since the upgrade must be repeated.
