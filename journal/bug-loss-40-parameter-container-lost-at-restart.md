# LOSS-40: A restart reset the parameters that `fit` added to a container

- **Found by:** an independent test of the sites and adapters, run by a model.
- **Symptom:** An excluded parameter that `fit` had added to a `ParameterDict` or `ParameterList` started again from its
  initial value after a restart, and the next call overwrote the only copy.
- **Cause:** The restore called `register_parameter`, which updates neither container's index. `in`, `len` and iteration
  missed the tensor, so `fit` created it again.
- **Fix:** The restore adds and removes through the container's own methods, in the saved order.
- **Test:** `test_container_lists_its_added_parameters_after_a_restart` in `tests/adapters/test_pytorch_state.py`.
- **Cost:** None.
