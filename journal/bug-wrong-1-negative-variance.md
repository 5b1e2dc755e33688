# WRONG-1: positive variances were published as negative

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** Beside a revenue's variance of 1e6, variances of 0.01 became
  0 or -0.75.
- **Cause:** A tensor has one step, so every value gets noise of about 1e-6 of the largest update.
- **Fix:** Blinded flags in the trailer give the signs that any survivor returned, and the decoder keeps
  within them. That alone leaves positive noise, so small tensors also get 18 more bits; see
  [wide-tensors.md](wide-tensors.md).
- **Test:** `test_tensor_keeps_the_signs_that_every_survivor_returns` and
  `test_variances_of_flags_are_accurate_beside_that_of_raw_revenue` in `tests/protocol/test_invariants.py`.
- **Cost:** 48 trailer bytes a tensor, and at most 0.3 bits a parameter of a 20M model. The coordinator learns
  three bits a tensor about all survivors together.
