# LOSS-45: A parameter that `fit` removed was restored wrongly

- **Found by:** an independent test of the fix of LOSS-40, run by a model.
- **Symptom:** `fit` deleted a key of a `ParameterDict` and raised. The next call created the key again, and overwrote the only
  copy. A shortened `ParameterList` ended in `None` after a restart.
- **Cause:** Nothing recorded that the removed entry had been a parameter, so it returned as a buffer. A deleted attribute and
  one that is `None` were saved alike.
- **Fix:** The kind of every entry is recorded before each call, and the file tells a deleted attribute from `None`.
- **Test:** `tests/adapters/test_pytorch_state.py`: `test_removed_parameter_returns_after_a_failure_and_not_after_a_restart`,
  `test_added_parameter_that_a_later_call_freezes_stays_frozen`.
- **Cost:** One more pass over the module's names in each call.
