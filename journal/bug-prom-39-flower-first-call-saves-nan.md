# PROM-39: A Flower app's first call could save NaN

- **Found by:** an independent test of the sites and adapters, run by a model.
- **Symptom:** NaN in a new or resized array of the app's state was saved, and every later reply held NaN.
- **Cause:** Such arrays were exempt from the divergence check, because cached records may hold NaN.
- **Fix:** A call that gives an array its first NaN or infinity also saves the state that it started from, in the same file.
  If the next reply is not finite, that state returns; otherwise it is dropped. An exception undoes nothing, because it may
  have any cause. The same review found that NumPy arrays in a PyTorch module's extra state were never checked; they are now.
- **Test:** `tests/adapters/test_flower_app.py`: `test_nan_in_a_new_array_does_not_fail_every_later_call`,
  `test_first_non_finite_values_are_undone_only_if_the_next_call_diverges`; `tests/adapters/test_pytorch_state.py`:
  `test_further_non_finite_value_is_not_saved`.
- **Cost:** The file holds two states for one call. An unrelated divergence in exactly the next call undoes one more call.
