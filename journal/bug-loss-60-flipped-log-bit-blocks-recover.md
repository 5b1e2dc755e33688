# LOSS-60: one flipped bit in an old log entry made `recover` fail on an intact database

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** The survivor's database had version 8, and its log a flipped bit in the entry of version 2. `recover` failed with etcd's
  `crc mismatch`. On a lagging replica it passed at version 3, beside that running survivor.
- **Cause:** Only a record with a zeroed sector ended the staged log. And a peer whose etcd exits on its data was not compared.
- **Fix:** `recover` truncates its copy of the last segment at the first invalid record, and continues from the database as in LOSS-48.
  It then also compares its newest version with the peers. The last voter's override does not truncate, because it may lose no write.
  Every peer that reports a log is compared.
- **Test:** `test_recover_uses_the_database_after_a_corrupt_log_entry` and `test_override_is_refused_beside_a_later_log_on_which_etcd_exits`.
- **Cost:** The checksums of a full segment take 1 to 4 s, with records of 3,000 to 300 bytes. Writes that the database had not flushed are lost.
  The limits of LOSS-48 apply, and damage in an earlier segment that etcd needs still makes the command refuse.
