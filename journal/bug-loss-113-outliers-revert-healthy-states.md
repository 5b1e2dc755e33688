# LOSS-113: Each outlier reverted one more healthy provisional state

- **Found by:** an independent test of the fixes, run by a model.
- **Symptom:** After three healthy late calls, three outliers from bad data returned the site to its initial state.
- **Cause:** The fix of HANG-126 blamed a [provisional state](provisional-state.md) for the next call's rejection.
- **Fix:** That rule is deleted. Only the size of a call's own update can revert its state.
- **Test:** `tests/site/test_call_outcomes.py`: `test_outliers_preserve_the_states_of_healthy_late_calls`.
- **Cost:** One case of WRONG-71 is open again. At a site without an upload, an unchecked call that diverges by less than
  2,500 times the model's norm keeps its state, as in 0.4.0, until `site state restore`.
  `test_outlier_reverts_only_a_provisional_state[False]` shows it, and is expected to fail.
