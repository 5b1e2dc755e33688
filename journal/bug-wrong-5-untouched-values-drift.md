# WRONG-5: with a slow site, untouched values changed

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** Counts of items without records became negative, and
  13% of untouched float64 values changed.
- **Cause:** A narrow site rounds after masking, which puts noise on zeros. Integers had no dead zone. That of
  floats was half a delta step, which was rounded down, and gave way when the total count fell.
- **Fix:** Integer tensors drop no bits. The dead zone is a threshold of its own at 8 deviations, and is part
  of the error budget: if it does not fit the floor, the attempt is retried. Rounding before masking would be
  exact, but would show the low bits of the fast sites' sum.
- **Test:** `test_untouched_values_keep_their_bytes` in `tests/protocol/test_invariants.py`.
- **Cost:** A slow site of the alliance uploads 27 bits instead of 26, and its delta has 0.3 bits less: about
  7 s a round, by calculation. In a sample of 4, three slow sites drop 3 bits.
