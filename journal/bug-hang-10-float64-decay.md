# HANG-10: a decaying float64 tensor stopped training

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** Every attempt aborted once the updates were near 1e-287.
- **Cause:** The delta's step was clamped to the smallest upload step, 2^-960, and so missed the floor in
  every retry.
- **Fix:** Both steps go down to the smallest float64, so such a tensor meets the floor until it is zero.
- **Test:** `test_float64_tensor_decays_to_zero_without_an_abort` in `tests/protocol/test_invariants.py`.
- **Cost:** One more multiplication a value in the decoder.
