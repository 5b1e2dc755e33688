# PROM-61: `sync` revoked a replica's current key, and adopted the one that 0.1.0 had replaced

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** An old copy of the authority ran `renew --all --offline` and `sync`. The current copy's next `sync` stopped the replica.
- **Cause:** The offline renewal registered only the replaced key's new certificate, so that key seemed the later one.
- **Fix:** A renewal also registers the certificates from before 0.3.0.
- **Test:** `test_offline_renewal_of_a_replaced_legacy_key_does_not_revoke_its_successor`. The original case passes.
- **Cost:** None.
- **Second case:** A later test ran `sync` before the restore. The old copy's own `sync` then revoked the current key, because it dated its recorded
  key by the renewal. Both keys are now dated by their earliest certificate. The same test covers it, and the original case passes.
