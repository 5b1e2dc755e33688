# LOSS-102: A killed migration's leftover replaced later versions at the next upgrade

- **Found by:** An independent test of the upgrade, run by a model.
- **How it showed:** A migration was killed at version 2, the earlier release trained on to version 6, and the next upgrade served version 2 without a warning.
- **Cause:** The rename to `ledger.migrated` was the commit, although the old store was still in place and usable. The next start moved whatever store it found aside.
- **Fix:** The commit is the move of the store. While the converted store is in place, the leftover is discarded and the migration repeats. If that store has moved and another has appeared,
  the ledger is installed beside it, and the existing comparison of a store with a ledger decides. No clock or fingerprint is involved. Replicated stores take the same path.
- **Cost:** A migration that is killed in that window converts the store again.
- **Test:** `test_interrupted_migration_does_not_replace_later_versions` and `test_initial_store_does_not_replace_an_interrupted_migration`. Neither has a replicated store.
