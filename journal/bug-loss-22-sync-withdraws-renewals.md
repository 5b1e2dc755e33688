# LOSS-22: A restored authority's `sync` withdrew confirmed renewals

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** The cluster's 6 certificates were replaced with the backup's 1.
- **Cause:** The recorded list was sent whenever its digest differed.
- **Fix:** The authority first reads the cluster's list, and keeps each holder's better certificate.
- **Test:** `tests/administration/test_restored_authority.py`, `test_sync_withdraws_no_renewal`.
- **Cost:** `sync` needs the passphrase if each list has entries that the other lacks.
