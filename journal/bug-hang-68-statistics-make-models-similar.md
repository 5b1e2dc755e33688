# HANG-68: A running variance made unrelated versions similar

- **Found by:** an independent test of the retry rule's fixes, run by a model.
- **Symptom:** After rows were appended to the newest version, every attempt aborted with `retry_rule`, with all five sites live.
- **Cause:** The largest tensor decided every distance. An averaged variance depends on who survived, so each dropout was a
  large step, and all versions with the same survivors were close.
- **Fix:** Tensors that the outlier rule takes for statistics have their own buckets, which count only if nothing else trains.
  A matrix of large statistics without a statistic's name still counts as weights, damped by the arcsinh of SEC-43.
- **Test:** `tests/site/test_forked_sums.py`: `test_statistics_that_follow_the_survivors_make_no_models_similar`,
  `test_model_with_frozen_matrices_is_compared_by_its_vectors`.
- **Cost:** A sketch has 1,280 bytes instead of 640, for up to 256 bases.
