# HANG-5: one flipped bit in `guard.json` stopped all replicas

**Found by.** An independent test of storage, run by a model.

**How it showed.** A flipped `generation` superseded both healthy disks. A flipped `history_id` kept every restarted replica
waiting.

**Cause.** The file had no checksum, and any one report of another history stopped every start.

**Fix.** The file has a checksum, and a mismatch counts as a missing file. A history that a majority shares proceeds. The recorded
ID is no longer overwritten from etcd, where it has no checksum.

**Test.** `test_any_flipped_bit_makes_the_guard_state_count_as_missing` and
`test_unrelated_history_stops_only_replicas_outside_a_majority`.

**Cost.** The file starts with a checksum line. A file of an earlier release is read unchecked until its first update.
