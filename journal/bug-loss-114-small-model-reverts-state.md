# LOSS-114: A small initial model reverted a healthy first call's state

- **Found by:** An independent test of the fix of HANG-126, run by a model.
- **How it showed:** With initial weights of 1e-4 and updates of 1, the first attempt aborted and a site restarted. Its next call loaded no state.
- **Cause:** A [provisional state](provisional-state.md) was compared with the next call's base, which in a retry is the call's own, and has not taken on the scale of the other sites' updates.
- **Fix:** The comparison waits for a call on another version.
- **Cost:** A retry on the same base starts from an unchecked diverged state, as in 0.4.0.
- **Test:** `test_small_initial_model_reverts_no_state_in_a_retry`. The other tests' calls now have successive versions.
