# PROM-74: Without shared item rows, small sites can do better alone

- **Found by:** The model that fixed SEC-20. Another model's review of the changed tests restored the case.
- **Symptom:** With the default `shared_item_ids`, 12 sites and seed 0, small sites have a WAPE of 0.250, against 0.246 alone.
  With `select_shared_items` they have 0.243. Seeds 1 to 5 beat training alone either way.
- **Cause:** The fix of SEC-20 shares no item row by default, because one site's data cannot show which rows a sum hides.
- **Open:** No further fix was tried. Sharing every row by default would bring SEC-20 back; its file has the measured options.
- **Test:** `test_federated_model_beats_seasonal_naive_and_small_sites_alone[0-False]`, expected to fail.
