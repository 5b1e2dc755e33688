# HANG-97: a corrupt successor tag stops a single replica

- **Found by:** An independent test of LOSS-75's fix, run by a model. That fix caused it.
- **Symptom:** After one flipped bit, a successor with an intact store stopped serving, and its message named `restore` first.
- **Cause:** The successor's marker is never deleted, so every check required the only copy of the tag. An `OSError` on that file also
  skipped the check of the sites' receipts.
- **Fix:** The tag is in two files, and either suffices. A failed read neither stops the replica nor skips the receipts. The message names `recover` first.
- **Rejected:** Accepting a nearly equal tag, which does not survive a zeroed sector.
- **Cost:** One more file. If both are corrupt, `recover` writes them again and keeps every version.
- **Tests:** `test_restored_successor_serves_despite_a_flipped_bit_in_its_tag` and `test_unreadable_successor_tag_does_not_skip_the_receipt_check`.
  The original case passes on real processes.
