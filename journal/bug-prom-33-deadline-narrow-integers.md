# PROM-33: The deadline assumed narrow integers

- **Found by:** an independent test of the adapters and sites, run by a model.
- **Symptom:** A slow site that fitted the round with a mostly integer model was cut off.
- **Cause:** The fix of PROM-4 planned with the narrow width, but integer tensors are never narrowed.
- **Fix:** Integer parameters count at the full width.
- **Test:** `tests/site/test_trainer_deadline.py`: `test_deadline_assumes_the_full_width_for_integers`.
- **Cost:** None.
