# HANG-138: After a provisional revert, a `Site.run` script with a lazy head was never counted

- **Found by:** an independent test of the fixes, run by a model.
- **Symptom:** After a healthy late first call and one outlier, every call raised `RestartRequiredError`.
- **Cause:** The outlier reverted the first call, so the saved state lacked the head that this call had materialized.
- **Fix:** That of [LOSS-113](bug-loss-113-outliers-revert-healthy-states.md): an outlier reverts no earlier call.
- **Test:** `tests/site/test_call_outcomes.py`: `test_outliers_preserve_the_states_of_healthy_late_calls[1]`.
- **Cost:** That of LOSS-113.
