# SEC-33: A key that both backups lack was not revoked

- **Found by:** An independent test of the operator tools, run by a model.
- **Symptom:** After a restore of the cluster and the authority, `coordinator replace` and `revoke --operator` succeeded
  while a later key still worked.
- **Cause:** A revocation named one key, and no record of that key was left.
- **Fix:** A revocation also has `issued_before_ns`, and covers each certificate of its name with an earlier time of issue.
  That time is the upper part of the serial number; a certificate of an earlier release counts as issued at 0. The authority
  never issues below a revocation that it knows, so a clock that was ahead locks no successor out. The time replaces the
  authority's private `revocation_times`. `restore` also keeps the longest list of certificates on its disk, which gives etcd
  the serial numbers. Rejected: refusing the command while a node without a recorded key is connected misses operators and
  stopped nodes; `notBefore` as the time cannot be raised without making the certificate invalid; a counter repeats after a
  restore.
- **Test:** `test_revocation_covers_keys_that_both_backups_lack` on real processes,
  `test_revocation_covers_a_key_that_both_backups_lack`, `test_later_backup_does_not_renew_a_key_that_was_revoked_by_time`,
  `test_revocation_on_a_clock_that_was_ahead_covers_no_later_key` and
  `test_restore_keeps_the_certificates_that_were_issued_after_the_backup`.
- **Cost:** Each repeated revocation adds an entry. The authority's clock must be later than it was at the lost key's issue.
  etcd refuses only listed serial numbers, so a certificate that no disk has recorded passes its ports: that is SEC-19.
