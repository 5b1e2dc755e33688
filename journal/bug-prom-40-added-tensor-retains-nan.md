# PROM-40: A tensor that a diverged call added retains its NaN

- **Found by:** a model's review of the changed tests.
- **Symptom:** `fit` creates an excluded tensor and diverges in the same call. Each later call was refused, with the tensor's
  name, until the site restarted. Nothing wrong was saved or sent.
- **Cause:** A failed call's additions have no saved value to return to, and stayed in the module.
- **Open:** The adapter cannot tell whether `fit` would create the tensor again, or what else it set up only once.
- **Test:** `test_nan_in_an_added_tensor_fails_only_one_call`, and cases in `tests/adapters/test_pytorch_recovery.py`. All are expected failures.

| Option | Why not |
| --- | --- |
| Remove the additions of every failed call (c52e5a8) | It broke trainers that create a layer once, and 03c5867 withdrew it. |
| Replace NaN with zero | Two zeroed layers in sequence never train, and would be saved. |
| Return to the values at registration | A trainer may register `torch.empty` and initialize it afterward. |
| Reset all attributes if an added tensor holds NaN (df5c3bd) | A site was [counted with wrong training](bug-wrong-46-repairs-of-nan.md), so it was withdrawn. |

**Closed** by [replacing the process](trainer-restarts.md). Under `Site.run`, the adapter requires a restart. The tests pass.
