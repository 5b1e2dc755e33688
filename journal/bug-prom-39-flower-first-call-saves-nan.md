# PROM-39: A Flower app's first call could save NaN

- **Found by:** an independent test of the sites and adapters, run by a model.
- **Symptom:** NaN in a new or resized array of the app's state was saved, and every later reply held NaN.
- **Cause:** Such arrays were exempt from the divergence check, because cached records may hold NaN.
- **Fix:** A call that gives an array its first NaN or infinity also saves the state that it started from, in the same file.
  A successful call drops it. While calls fail, each third one starts from it, and its success moves the newer state to a file
  of its own. The same review found that NumPy arrays in a PyTorch module's extra state were never checked; they are now.
- **Test:** `tests/adapters/test_flower_app.py`: `test_nan_in_a_new_array_does_not_fail_every_later_call`,
  `test_first_non_finite_values_are_undone_only_if_the_calls_fail_with_them_alone`; `tests/adapters/test_pytorch_state.py`:
  `test_further_non_finite_value_is_not_saved`.
- **Cost:** The file holds two states for one call. A real divergence costs two versions. Exactly two unrelated failures right
  after such a call undo it too, but its state is retained.
- **Corrections after an independent test:** The first fix went back after one non-finite reply, and deleted the newer state.
  One unrelated divergence erased a trained layer, and an app that raised on its NaN still stayed out.
