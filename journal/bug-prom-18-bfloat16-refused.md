# PROM-18: A bfloat16 tensor was refused

- **Found by:** an independent test of the adapters, run by a model.
- **Symptom:** A trainer that returned `tensor.detach().cpu()` was told to do that. The
  PyTorch adapter also refused a NumPy float as the count.
- **Cause:** PyTorch exports no bfloat16 to NumPy.
- **Fix:** Such a tensor is converted through float32, which is exact. The adapter accepts any integral NumPy float.
- **Test:** `tests/adapters/test_pytorch.py`: `test_bfloat16_tensor_and_float32_count_are_accepted`.
- **Cost:** None.
