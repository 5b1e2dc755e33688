# HANG-72: A stale watermark blocked `backup` beside a corrupt record

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** A single replica's record of version 4 was corrupt, and the backup had it. `backup` failed each time with a
  directory that had last read version 2.
- **Cause:** `get_head` checked the directory's pin by listing every later manifest from the cluster.
- **Fix:** `backup` passes its stored manifests. If they contain the pin, only the link from their last one to the head is read.
- **Test:** `test_backup_needs_no_stored_record_to_check_an_old_pin`, on real processes, and `test_known_manifests_hide_no_fork`.
- **Cost:** None. Other commands of such a directory fail until it has run `backup`, or the replica is restored.
