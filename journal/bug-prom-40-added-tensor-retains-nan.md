# PROM-40: A tensor that a diverged call added retains its NaN

- **Found by:** a model's review of the changed tests.
- **Symptom:** `fit` creates an excluded tensor and diverges in the same call. Each later call is refused, with the tensor's
  name, until the site restarts. Nothing wrong is saved or sent.
- **Cause:** A failed call's additions have no saved value to return to, and stay in the module.
- **Tried:** Removing them (c52e5a8). It broke trainers that create a layer once, and 03c5867 withdrew it. An optimizer would
  also keep the removed parameter, and silently never train its successor. The bug is open.
- **Test:** `tests/adapters/test_pytorch_state.py`: `test_nan_in_an_added_tensor_fails_only_one_call`, an expected failure.
