# LOSS-25: NaN was saved in extra state, and stayed in a newly excluded entry

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** After one diverged call, the site was in no later version.
- **Cause:** The check read only dense tensors at the top level. The reset after a failed call covered only the names in the
  file.
- **Fix:** The check descends into dictionaries, lists and tuples, and reads floats and sparse tensors. The file is written
  again before `fit` if it lacks an excluded name.
- **Test:** `tests/adapters/test_pytorch_state.py`: `test_nan_outside_a_dense_tensor_is_not_saved`,
  `test_newly_excluded_entry_is_reset_after_a_failed_call`.
- **Cost:** None.
- **Corrections after an independent test:** Infinite floats and the attributes of registered classes are now checked too. A
  float that goes from a finite value to infinity on purpose is refused.
