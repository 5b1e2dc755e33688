# HANG-142: `model get --follow` exited if its log was on the full disk

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** Exit code 1 without a message, and the file stayed outdated after space was freed.
- **Cause:** The report of the write error raised the same error.
- **Fix:** The follower ignores an `OSError` of any report.
- **Test:** `test_follower_survives_a_log_that_it_cannot_write`.
