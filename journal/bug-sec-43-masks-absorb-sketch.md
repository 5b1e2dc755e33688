# SEC-43: Attention masks absorbed the sketch

- **Found by:** an independent test of the retry rule's fixes, run by a model.
- **Symptom:** With 12 constant masks of -3.4e38, the sites found no similar model after a recovery, and two versions gave one
  site's update to 2.7e-5.
- **Cause:** A float64 sum that holds 3.4e38 loses every trained value, so all steps were zero.
- **Fix:** The sketch adds each value's arcsinh, which is at most 89 for float32, and close to the value below 1.
- **Test:** `tests/site/test_forked_sums.py`: `test_huge_constants_hide_no_similar_model`.
- **Cost:** None.
