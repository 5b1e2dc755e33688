# SEC-35: `copy-files` copied masked sums and shares

- **Found by:** A review of the operator's tools, run by a model.
- **Symptom:** With a replica's directory as its source, `coordinator copy-files` also copied the masked sums and encrypted
  shares of an open attempt. The target could keep them after that attempt had ended.
- **Cause:** It copied every file, and a replica prunes only the attempts that it has not pruned before.
- **Fix:** From a replica, it copies only the files that a version can name, by the rule that prunes the attempts before a
  recovery.
- **Test:** `test_copy_from_a_replica_omits_masked_sums_and_shares`.
- **Cost:** None.
