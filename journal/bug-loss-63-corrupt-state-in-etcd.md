# LOSS-63: a corrupt state record on the last etcd disk lost every version after the backup

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** Two of three replicas were lost, and one bit of the survivor's `secagg/state` had flipped. `recover` refused, and `restore` ended at version 1 of 4.
- **Cause:** The rebuild of LOSS-53 excluded etcd, on the assumption that a peer has the record. A flipped bit in a version's record had the effect of LOSS-57.
- **Fix:** `recover` rebuilds the state with etcd too, unless a running peer has the same log or a later one. It corrects one bit of a version's
  record, which the successor's link confirms.
- **Test:** `test_recover_keeps_every_version_of_an_etcd_disk_with_corrupt_records` and `test_peer_with_an_equal_log_precedes_a_rebuilt_state`.
  The original case keeps version 4.
- **Cost:** As in LOSS-53. Heavier damage to an earlier version's record on the last etcd disk still needs a backup.
