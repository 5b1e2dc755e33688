# LOSS-28: A load hook reset excluded layers in every call

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** A private layer was 0 at the start of four calls, instead of 0, 1, 2, 3.
- **Cause:** Only federated tensors were compared after loading.
- **Fix:** Dense excluded tensors are compared with copies from before the load. A difference fails the call, so nothing is
  saved.
- **Test:** `tests/adapters/test_pytorch_state.py`: `test_load_hook_that_resets_an_excluded_tensor_is_refused`.
- **Cost:** One temporary copy of the excluded tensors.
