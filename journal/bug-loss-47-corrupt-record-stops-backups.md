# LOSS-47: One corrupt record of a single replica stopped every backup

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** A bit flipped in the record of version 2, which the backup had. Every `backup` failed, so a restore would have
  lost the later versions. `status` said that the replica was still checking its files.
- **Cause:** `backup` listed every manifest from version 0. The repair repeated the failing page without reporting its error.
- **Fix:** `backup` requests only the manifests after its own, and checks their link. A client checks a version that it has
  seen against its successor's link. `status` names the record and the remedy, a backup and a restore. Correcting a bit from
  the CRC was rejected, because heavier damage could be miscorrected.
- **Test:** `test_backup_and_restore_replace_a_corrupt_record`, on real processes. The independent test's script passes.
- **Cost:** Each run reads the backup's manifests. A single replica's record that no backup has cannot be replaced.
