# HANG-57: `replace` skipped its check during an election

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** While no leader answered, `coordinator replace` could revoke a second replica of three. `revoke --node` and
  `approve --replace-key` shared the check.
- **Cause:** The check needed the leader's status, and was skipped without it.
- **Fix:** The commands ask each replica directly. A replica to be revoked counts as running if it answers a read or the
  leader lists it. The others count only as in [HANG-61](bug-hang-61-replace-counts-replica-without-etcd.md).
- **Test:** `test_revocation_needs_a_majority_of_other_voters[False]`, on real processes.
- **Cost:** Without a quorum, a replica must be stopped before it is replaced.
