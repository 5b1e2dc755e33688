# SEC-6: `add-operator --replace-key` confirmed a revocation that did not happen

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** `Alice` for `alice` created a second operator, and the old key kept working.
- **Cause:** An unknown name skipped the revocation, but not the message.
- **Fix:** `--replace-key` needs a recorded key, and a name that differs only by case is refused. `approve
  --replace-key` no longer claims a revocation.
- **Test:** `tests/administration/test_authority_state.py`, `test_misspelled_operator_is_refused`.
- **Cost:** A revoked name is added again without `--replace-key`.
