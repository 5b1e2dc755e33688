# PROM-7: A site that was enrolled after the backup exited after a restore

- **Found by:** An independent test of recovery, run by a model.
- **Symptom:** It got 403 before `authority sync`, and stayed down.
- **Cause:** An unknown key was answered like a revoked one.
- **Fix:** A certified key that is not known to be revoked gets 503, and the site logs the remedy.
- **Test:** `tests/cli/test_credentials.py`, `test_restore_admits_no_revoked_site_and_stops_no_later_one`.
- **Cost:** A site whose key 0.2.0 replaced keeps trying instead of exiting.
