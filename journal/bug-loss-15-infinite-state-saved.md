# LOSS-15: An infinite value replaced the only saved private layer

- **Found by:** an independent test of the adapters, run by a model.
- **Symptom:** One overflow kept a site out of every later version, also after a restart.
- **Cause:** The check before saving looked only for NaN.
- **Fix:** A call may not raise the number of infinite values in a tensor. A tensor that is new, or that had some and is
  resized, may hold them, because masks do. The arrays of Flower's `Context.state` had no check at all, and get the same one.
- **Test:** `test_overflow_does_not_replace_the_saved_state`, for both adapters.
- **Cost:** A mask that `fit` fills with more infinite values must now be a non-persistent buffer.
- **Corrections after an independent test:** One NaN placeholder excused any number of them, and `isinf` failed for float8.
  Flower apps that cache records with missing values were refused, so there only an array of unchanged size is checked.
