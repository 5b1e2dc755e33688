# SEC-26: A backup held no revocations

- **Found by:** An independent test of the operator tools, run by a model.
- **Symptom:** After the loss of all machines and a restore of both backups, a revoked operator ran commands.
- **Cause:** The backup's index and the restored state omitted revocations and renewals.
- **Fix:** The index holds both. `restore` and `recover` put the union with the node's own revocations into the state,
  and store it in the node's directory before its etcd starts.
- **Test:** `tests/cli/test_credentials.py`, `test_backup_keeps_revocations_and_keys_that_a_restored_authority_lacks`.
- **Cost:** After `renew --all`, the index grows by about 700 bytes for each site.
