# PROM-80: a restore forgets an aggregator that was added offline

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** After a restore, `status` did not report an absent aggregator that was added with `--offline`, unless `authority sync` ran before the backup.
- **Cause:** `_create_aggregator_records` needed the certificate, which only a synchronization puts into the backup.
- **Fix:** `restore` stores the name without a certificate. The leader completes the record when the aggregator links, or when
  `authority sync`, a step of every restart, sends the certificate.
- **Rejected:** Expecting the name at once. A restored authority that lacks it could not revoke it, so the warning would never end.
- **Cost:** None.
- **Tests:** `test_restore_keeps_an_aggregator_without_a_synchronized_certificate`, and `test_restored_aggregators.py` on real processes.
