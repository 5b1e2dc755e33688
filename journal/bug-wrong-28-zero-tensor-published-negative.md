# WRONG-28: a tensor of zeros was published with negative values

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** All sites reset an accumulator, and 3,701 of its 20,000 values were published as negative.
- **Cause:** `restrict_signs` treated a tensor with neither sign like one with both.
- **Fix:** Such a tensor is published as zeros.
- **Test:** `test_tensor_that_every_survivor_resets_is_published_as_zeros` in `tests/protocol/test_invariants.py`.
- **Cost:** The corrected values are off the delta's grid, so that version's delta can be larger. This was not
  measured.
