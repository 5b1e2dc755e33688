# HANG-99: one diverged call stops a small federation (open)

- **Found by:** an independent test of the sites, run by a model.
- **How it shows:** Two of seven sites have 400 times the others' norm. One call of a small site returns 20,000 times its usual update, which is within the room for a jump.
  That attempt aborts with `possible_outlier`, and every later one with `retry_rule`. The site's trainer is never called again.
- **Cause:** A site keeps an update that a main run received, and the lowered limit refuses it in each attempt. With fewer than
  `min_survivors` + 3 sites, the retry rule permits only the equal set, which needs this site.
- **Tried:** The site discards every refused update and trains again. The test below then passes. But the two trailers differ only in this site's
  results, and each tensor's weighted magnitude differs by a multiple of its sample count. In 30 random federations of seven sites, the greatest common divisor gave
  the count, up to a power of two, 24 times with 2 tensors and 30 times with 4 or 8. Larger federations, which now leave three sites out, would leak it too.
  Not chosen: a leak is worse than a wait that an operator can end.
- **Also tried:** Noise in the magnitudes hides that divisor, but leaves the count known within about 5% (SEC-54). If the count itself diverged by a round factor, the difference of the total counts would still give it.
- **Ways out:** A restart of the site, after which the finder's run counted all seven, has that leak (SEC-54). So has `secagg retry allow`. A signed `max_update_norm` prevents the abort.
- **Test:** `test_training_continues_after_one_diverged_call_in_a_small_sample` in `tests/deterministic/test_outlier_retries.py` is an expected failure.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
