# WRONG-78: A migration without enough space reported damaged stores, and advised `restore`

- **Found by:** An independent test of the upgrade, run by a model.
- **How it showed:** With 30 MB free beside the copy, etcd could not preallocate its log. After 30 s, `status` advised a restore, which would have discarded versions.
- **Cause:** Any 30 s without a quorum counted as damage. The known cause of etcd's exit was only used to count exits.
- **Fix:** Each replica reports that cause to its peers, and a wait names it instead of damage. The manual gives the further 64 MB.
- **Cost:** None.
- **Test:** `test_only_a_store_without_another_cause_counts_as_damaged`.
