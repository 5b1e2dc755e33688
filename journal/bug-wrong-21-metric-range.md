# WRONG-21: very small and very large metrics were wrong

- **Found by:** an independent test of the sites, run by a model.
- **How it showed:** A metric of 3.7e-30 was published as 0, and one site's perplexity of exp(45) was left out
  of the mean.
- **Cause:** The field had 64 integer and 64 fraction bits.
- **Fix:** It holds any finite float64 exactly.
- **Test:** `test_metric_of_any_size_keeps_seven_digits` in `tests/protocol/test_invariants.py`.
- **Cost:** 247 more trailer bytes a metric.
