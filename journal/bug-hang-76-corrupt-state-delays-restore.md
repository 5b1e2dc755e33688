# HANG-76: a corrupt state record in etcd delayed `restore` by 120 s

- **Found by:** A lead that a model reproduced on three real replicas.
- **Symptom:** With one bit of `secagg/state` flipped in etcd's database, `restore` took 129 s, and dropped the intact command record
  that the backup lacked. A damaged header, random pages and a truncated file cost no time, because etcd exits on them.
- **Cause:** The staged etcd counted as started once it returned the state. A `ChecksumError` is an `UnavailableError`, so the read was
  retried until the timeout, and `restore` then took the whole store for unreadable.
- **Fix:** A failed checksum counts as an answer. `recover` refuses such a disk at once. The last voter's override reads the state
  itself, so that it still does not give a corrupt one to its peers.
- **Test:** `test_corrupt_state_in_etcd_permits_only_a_restore`. The original case takes 4 s and keeps the command.
- **Cost:** None.
