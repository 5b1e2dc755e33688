# PROM-40: A tensor that a diverged call added retains its NaN

- **Found by:** a model's review of the changed tests.
- **Symptom:** `fit` creates an excluded tensor and diverges in the same call. Each later call was refused, with the tensor's
  name, until the site restarted. Nothing wrong was saved or sent.
- **Cause:** A failed call's additions have no saved value to return to, and stayed in the module.
- **Fix:** If an added tensor holds NaN, every submodule gets its attributes from before the call, so `fit` creates the tensor again.
  If the next call fails without creating it, the tensor returns, because that trainer may overwrite it instead.
- **Cost:** A call with excluded entries makes a shallow copy of each submodule's attributes. A trainer that creates a tensor once,
  by a flag outside the module, and then overwrites it loses one more call.
- **Open:** Nothing is removed while an optimizer refers to an added parameter, because it would silently never train the successor.
- **Test:** `test_nan_in_an_added_tensor_fails_only_one_call`, and `tests/adapters/test_pytorch_recovery.py`, which has the expected failure.

| Option | Why not |
| --- | --- |
| Remove the additions of every failed call (c52e5a8) | It broke trainers that create a layer once, and 03c5867 withdrew it. |
| Replace NaN with zero | Two zeroed layers in sequence never train, and would be saved. |
| Return to the values at registration | A trainer may register `torch.empty` and initialize it afterward. |
