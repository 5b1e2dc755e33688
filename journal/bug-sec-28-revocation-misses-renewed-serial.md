# SEC-28: A restored authority's revocation omitted renewed certificates

- **Found by:** An independent test of the operator tools, run by a model.
- **Symptom:** The revoked node's installed certificate still read from etcd.
- **Cause:** etcd refuses by serial number, and the backup lacked the later ones.
- **Fix:** The cluster stores every certificate of a node; see [keys-in-the-cluster.md](keys-in-the-cluster.md).
- **Test:** `tests/administration/test_restored_authority.py`,
  `test_keys_that_were_issued_after_the_backup_can_be_revoked`.
- **Cost:** Under 1 KB for each node certificate.
