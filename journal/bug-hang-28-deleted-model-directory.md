# HANG-28: A site without its model directory held every round

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** It neither trained nor withdrew until a restart.
- **Cause:** The directory was created only at the start, and the run never learned of a local error.
- **Fix:** Each download creates it. After two errors of its disk during one wait for the model, the site withdraws.
- **Test:** `tests/site/test_lost_data.py`: `test_deleted_model_directory_is_created_again`,
  `test_site_that_cannot_store_the_model_withdraws`.
- **Cost:** None.
