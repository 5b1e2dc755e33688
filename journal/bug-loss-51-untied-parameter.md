# LOSS-51: A restart overwrote a parameter that `fit` had untied

- **Found by:** an independent test of the fix of LOSS-45, run by a model.
- **Symptom:** The code tied two excluded parameters, and `fit` replaced one by a copy. After a restart one call failed, and
  the next overwrote the copy with the other's values.
- **Cause:** A changed tie was not saved, and the restore verified only the entries that it had written.
- **Fix:** A changed tie is saved like a changed shape, and every saved entry is verified.
- **Test:** `tests/adapters/test_pytorch_state.py`: `test_ties_that_fit_changes_survive_restarts`, for all partitions of three
  names, and `test_tie_that_the_code_added_is_refused_in_every_call`.
- **Cost:** One more comparison of the entries at each restore.
