# HANG-39: A site without its trainer directory failed every round

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** The adapter could save nothing until a restart, which lost its private layers.
- **Cause:** The directory was created only at the start.
- **Fix:** It is created before each call.
- **Test:** `tests/site/test_lost_data.py`: `test_deleted_model_directory_is_created_again`.
- **Cost:** None.
