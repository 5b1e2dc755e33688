# LOSS-52: `recover` sent the operator to an older disk

- **Found by:** An independent test of storage, run by a model.
- **Symptom:** One replica lagged at version 3, one lost its disk, and the third had version 8 and a zeroed sector early in its log.
  `recover` refused on the third and named the first, where it succeeded. Five published versions were lost.
- **Cause:** Disks were ranked by the end of their logs alone, although an override uses the database, which can be further.
- **Fix:** A log that ends before its checkpoint is ranked by that checkpoint, which now records the term too. If the database also
  lacks versions that the checkpoint counts, `recover` compares the disk by version, as a backup. `restore` took the same short log as
  an upper bound of a peer's version, and now refuses beside it. The last voter's override is not affected: it requires that
  no usable disk has a truncated log.
- **Test:** `test_override_prefers_a_database_that_is_ahead_of_its_log` and the two tests beside it. The independent test's script passes.
- **Cost:** One field in `guard.json`. To restore beside a replica with a truncated log, the operator must stop it.
- **Limit:** A checkpoint is up to 1 s old, so a peer that stopped within that second can still rank higher.
