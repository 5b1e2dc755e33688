# LOSS-116: A return to a small model reverted a healthy first call's state

- **Found by:** An independent test of recoveries, run by a model.
- **How it showed:** As [LOSS-114](bug-loss-114-small-model-reverts-state.md), after `recover --version 0`.
- **Cause:** That fix waited for a call on *another* version, which an earlier one is too. A revert or a replacement gives a small model a later number.
- **Fix:** A provisional state is compared only with a later version that has no signed base.
- **Cost:** After a revert or a replacement, an unchecked diverged state serves up to two more calls.
- **Test:** `test_return_to_a_small_model_reverts_no_state`.
- **A regression:** Comparing the numbers alone kept a diverged state until the discarded number returned, as an independent test showed. A lower version now
  replaces the recorded one (`test_diverged_state_is_reverted_one_version_after_a_discard`).
