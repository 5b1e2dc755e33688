# PROM-85: A failed PyTorch call left the module in another dtype

- **Found by:** An independent test of the sites and adapters, run by a model.
- **Symptom:** One exception between `module.float()` and `module.half()` kept the site out until it restarted.
- **Cause:** Nothing restored the dtypes of federated tensors, so the check before `fit` refused every later call.
- **Fix:** The rollback of a failed call casts them back, before the base is loaded. Parameters keep their identity for the optimizer.
- **Test:** `tests/adapters/test_pytorch_failed_call.py`.
- **Cost:** None.
