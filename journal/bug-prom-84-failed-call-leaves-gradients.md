# PROM-84: A failed PyTorch call left its gradients

- **Found by:** An independent test of the sites and adapters, run by a model.
- **Symptom:** A loop that clears its gradients after each step raised on one NaN batch. Every later call raised too, until a restart.
  Finite gradients of a failed call entered the first step of the next call.
- **Cause:** Loading the base replaces values, but not `.grad`.
- **Fix:** The rollback of a failed call zeroes the gradients in place. The first fix called `module.zero_grad`, which an independent test
  showed to raise for an override, a gradient with a graph and an inference tensor. The latter two are now set to None.
- **Test:** `tests/adapters/test_pytorch_failed_call.py`.
- **Cost:** None. Gradients that a successful call leaves remain the trainer's.
