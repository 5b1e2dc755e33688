# WRONG-4: a large buffer hid an absurd update

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** A 1,000,000-fold update of the weights was published, and
  no site was named.
- **Cause:** One norm covered all floating-point tensors.
- **Fix:** Each tensor has a limit too; see [tensor-limits.md](tensor-limits.md).
- **Test:** `test_large_buffer_does_not_hide_an_outlier` and `test_only_site_that_trains_a_head_is_no_outlier`
  in `tests/protocol/test_outliers.py`.
- **Cost:** 60 trailer bytes and 18 request bytes a float32 tensor. The coordinator learns each tensor's noisy
  typical norm, and how many sites change it.
