# WRONG-46: two automatic repairs of NaN changed what a site trained

- **Found by:** An independent test of the fixes of PROM-40 and LOSS-64, run by a model. Neither fix was released.
- **Symptom:** After one diverged PyTorch call, a site was counted with an input mean of 0 instead of 3. After three failed Flower calls,
  a price that the app had set to NaN was 9.0 again in every counted update. A submodule that overrides `named_parameters` failed every call.
- **Cause:** Both repairs guessed why calls failed, and changed state that the trainer owns.
- **Fix:** Both are deleted. A site that stays out and is named is better than one that is counted with wrong training.
- **Tests:** `test_setup_of_a_diverged_first_call_stays`, `test_outage_replaces_no_missing_value`, `test_submodule_may_override_named_parameters`.
  The original cases pass.
- **Cost:** [PROM-40](bug-prom-40-added-tensor-retains-nan.md) and [LOSS-64](bug-loss-64-flower-diverged-row.md) are open.
