# SEC-20: The forecaster published each site's row of `store_embedding`

- **Found by:** A review of the documents, run by a model.
- **Symptom:** The difference of two versions held each survivor's change of its row, times its share of the weight.
- **Cause:** The shared model had one row for each site, and a sum with one nonzero term hides nothing.
- **Fix:** The model has no `store_embedding`. A site fits its offset from its own records before it forecasts.
  Removing the rows alone failed the accuracy test at seed 0: small sites had a WAPE of 0.255, against 0.250 alone.
- **Cost:** An evaluation makes one pass over the training records. The catalog grows, so the seeded data changes.
- **What remains:** About 4% of the demo's items have one seller, and a sum does not hide their rows. In 2 of 5 seeds,
  one value of `hidden.weight` was also changed by one site alone.
- **Open:** A model's review of the changed tests ran the first test again, with four sites and their own records. In 5 of 5 seeds, one site alone
  changed 3 to 6 of the 1,472 values of `hidden.weight`. No fix was tried.
- **Test:** `tests/forecaster/test_privacy.py`, with an expected failure for those values.
