# PROM-80: a restore forgets an aggregator that was added offline (open)

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** After a restore, `status` does not report an absent aggregator that was added with `--offline`, unless `authority sync` ran before the backup.
- **Cause:** `_create_aggregator_records` needs the certificate, which only a synchronization puts into the backup.
- **Tried:** Nothing yet. The backup could store the aggregators' own records.
- **Test:** `test_restore_keeps_an_aggregator_without_a_synchronized_certificate`, which is expected to fail.
