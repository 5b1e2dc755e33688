# HANG-87: a corrupt aggregator record left no leader

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** After one bit of that record flipped on a single replica, no leader answered, also after `recover`.
- **Cause:** A new leader retried the failed checksum for ever.
- **Fix:** It skips the record, and writes it again when the aggregator links. A known sum's record must not be skipped; the copies of LOSS-57 repair both kinds.
- **Test:** `test_leader_replaces_a_corrupt_aggregator_record`. The original case passes.
- **Cost:** `status` does not report such an aggregator as down until it has linked again.
