# LOSS-74: `recover` gives every replica a record that it cannot correct (open)

- **Found by:** The model that fixed LOSS-73, as the remainder of that bug.
- **Symptom:** As in LOSS-73, if the record has several flipped bits, a corrupt key or over 16 KiB. `recover` logs the key and exits with 0.
- **Cause:** A peer with the same log ranks higher only if this disk's state record is corrupt.
- **Tried:** Only the correction of one bit. A refusal beside such a peer would fix the case with an intact disk. It changes the ranking of
  disks, and there was no time to test that.
- **Test:** `test_recover_spreads_no_corrupt_record[3]`, which is expected to fail.
