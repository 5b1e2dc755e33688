# LOSS-37: One lost roster file blocked a restore

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** With the roster's file truncated in the backup, `restore` refused every version but 0.
- **Cause:** Rosters were read only from the backup, and the restored version's certificate had to verify against its roster.
- **Fix:** The first roster also comes from the node's `genesis.bin`, and any roster from its `data/blobs`. Without any copy,
  `restore` accepts the version on the digests of the index and the manifests, and names it as damaged. After a restore,
  `sync` installs the authority's roster unchanged before it raises the serial number, so the usual lost roster, the newest,
  returns under its digest.
- **Test:** `test_genesis_supplies_a_lost_first_roster`, `test_version_is_restorable_without_any_copy_of_its_roster`, and, on
  real processes, `test_restore_and_sync_recover_a_roster_that_only_the_authority_has`.
- **Cost:** The index is unsigned, so `restore` has no signature behind such a version. Sites still verify it: if the roster
  never returns, those that have not seen the version wait for the next one, and `model list` and `model verify` fail. One
  more record in the command log after some restores.
