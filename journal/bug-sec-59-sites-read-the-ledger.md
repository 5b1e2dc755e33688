# SEC-59: Any site could read other members' sizes from the ledger

- **Found by:** An independent test of access control, run by a model.
- **How it showed:** Two entries and two public survivor sets gave "site-5 has 524,288 to 741,455 records".
- **Cause:** `GET /v1/ledger` had no check of the role, and each state holds the last size sum and bound sum.
- **Fix:** Only operators may use the route; see [SEC-58](bug-sec-58-task-id-selects-route.md). Removing the sums from new states would have left those that 0.4.0 has written,
  because entries are named by their digests. The status, the attempt log and the audit log hold only the limits, which the threat model gives to sites.
- **Cost:** A site's directory can no longer make a backup. A site keeps what it has already read.
- **Test:** `test_only_an_operator_reads_the_ledger`. `test_backup_keeps_revocations_and_keys_that_a_restored_authority_lacks` made its backup as a site, and now requires that refusal first.
