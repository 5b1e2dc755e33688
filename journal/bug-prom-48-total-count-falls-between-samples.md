# PROM-48: a fall of the total count aborted an attempt without a fault (open for large models)

- **Found by:** repeated runs of `test_short_soak`, by a model.
- **How it showed:** One run of 8 had an `update_scale_changed`. A sample of 15 of 30 sites held 0.6 million records, after 3.9 million.
- **Cause:** A word's range is fixed. At 15 sites it allows a 378-fold rise of the weighted update, but only a 4.5-fold fall of the count.
- **Tried:** In a Monte Carlo model of those counts, 2.7% of soaks have such a fall. Following a rise at 1.05 or 1.02 times a round instead of 1.25
  gives 1.0% and 0.7%, but more 100-fold jumps abort: 0.4% and 0.6% instead of 0.3%. A larger discount did not help.
- **Fix:** If the sample is smaller than the roster, a model of up to 32,768 values has a second word for each value.
- **Later:** An independent test, run by a model, found the mirror image: one large site that entered a sample of 7 aborted 22 attempts in 60 versions.
  The second word's unused bits are now headroom.
- **Open:** A larger model still loses one attempt in both directions, because a second word would double its uploads.
  So does a small model whose sample is the whole roster, as a check of clients' records showed.
- **Test:** `tests/deterministic/test_varying_samples.py`, with an expected failure for a larger model.
- **Cost:** Up to 128 KiB for each upload.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
