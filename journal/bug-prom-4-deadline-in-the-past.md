# PROM-4: A slow site got a deadline in the past

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** It was 18 s in the past, and the site was counted 21 s early.
- **Cause:** The reserve assumed the full width until the upload request came, and its 25% margin could exceed all of the
  slack.
- **Fix:** The margin takes at most half of the slack, which is computed at the narrow width on a slow link. Waiting for the
  request instead would cost time to the sites that have least.
- **Test:** `tests/site/test_trainer_deadline.py`: `test_site_that_needs_a_narrow_upload_has_time_to_train`.
- **Cost:** None.
