# PROM-28: A Flower metric cost the update

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** A list of loss tensors kept the site out of the sum.
- **Cause:** The conversion caught only `ValueError`.
- **Fix:** A metric whose conversion raises anything is dropped.
- **Test:** `tests/adapters/test_flower.py`: `test_metric_that_does_not_convert_is_dropped`.
- **Cost:** None.
