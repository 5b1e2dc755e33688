# LOSS-71: soon after etcd began a log segment, one bad sector made `recover` fail

- **Found by:** An independent test of the core, run by a model.
- **Symptom:** With an intact database, etcd exited with `wal: file not found` if the newest snapshot file was damaged, and with `crc mismatch` if
  the previous segment was.
- **Cause:** The first is a regression of LOSS-48's fix, which deleted the previous segments without verifying the snapshot that covers them.
  In the second, no snapshot covers that segment yet.
- **Fix:** Only a snapshot with a valid checksum counts. If etcd still exits, the database gets a new log, as in LOSS-69. The database alone
  would lose the writes that etcd had not flushed to it, so those are copied from the last segment.
- **Test:** `test_override_keeps_every_write_soon_after_a_segment_change`, on etcd 3.4.23 and 3.5.30. Both of the original cases pass.
- **Cost:** Two more starts of etcd on such a disk.

`recover` then still failed if the database lacked an intact entry of the damaged segment. Such entries are now copied too, which
`test_override_reads_unapplied_entries_of_a_damaged_segment` shows. An entry that is itself unreadable is part of LOSS-77.
