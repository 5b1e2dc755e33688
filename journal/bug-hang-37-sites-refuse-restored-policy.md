# HANG-37: After a restore of the cluster and the authority, sites refused every attempt

- **Found by:** An independent test of the operator tools, run by a model.
- **Symptom:** Each site reported `policy serial is 0, expected at least 1`.
- **Cause:** Sites keep the highest serial numbers that they have seen, and both backups lacked them.
- **Fix:** The status gives the recovery's attempt count, which exceeds every lost serial number, and the authority
  signs both documents again with it. Resetting the sites' minimums in `accept-loss` would have let a coordinator
  present any earlier policy.
- **Test:** `tests/administration/test_restored_authority.py`,
  `test_sync_after_a_recovery_skips_the_serials_that_sites_may_have_seen`.
- **Cost:** Serial numbers jump after each recovery, and that `sync` asks for the passphrase. Changes that both backups
  lack must be repeated, as its note says.

The authority now signs an incarnation instead of the leader's number; see `incarnations.md`. The test above remains, and
`test_second_recovery_of_one_disk_passes_the_numbers_of_the_first` runs the case with real sites.
