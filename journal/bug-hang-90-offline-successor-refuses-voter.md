# HANG-90: An offline successor refused a voter whose revocation was deferred

- **Found by:** A review of the documents, run by a model.
- **Symptom:** With one replica of three lost and another revoked offline, a successor from `coordinator replace --offline` never joined.
- **Cause:** Its directory held the revocation of the voter that had to admit it. Only the cluster knew that it was unsent.
- **Fix:** The authority records which replicas' revocations the cluster has not confirmed. An offline successor omits those of other replicas,
  and learns them with the rest of the cluster.
- **Test:** `test_offline_successor_joins_while_a_revocation_is_deferred`, on real processes.
- **Regression:** An independent test, run by a model, restored a backup on such a successor, and the revoked
  replica joined. The directory now keeps those entries in `revocations/unsent/`, and `restore` and `recover` apply them
  (`test_restore_on_a_successor_applies_the_unsent_revocations`).
- **Cost:** Until the next `sync`, the successor accepts such a key, as its peers do.
