# LOSS-73: `recover` gave every replica a record with a flipped bit

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** `recover` exited with 0. With a corrupt roster record every later backup failed, a command record was lost, and an attempt record made `status` deny the leader.
- **Cause:** `recover` verified only the state and the versions, and the peers discard their intact copies.
- **Fix:** It reads every etcd record, and corrects one flipped bit, which the record's CRC-32 identifies. Other damage is LOSS-74.
- **Test:** `test_recover_spreads_no_corrupt_record[1]`, and the original three cases.
- **Cost:** One read of the whole store. Other damage to a record of 1 KiB is mistaken for one bit with a probability of 2 in a million.
