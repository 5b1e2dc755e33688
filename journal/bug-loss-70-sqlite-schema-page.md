# LOSS-70: `recover` failed on one flipped bit in the first page of a single replica's store

- **Found by:** An independent test of the core, run by a model.
- **Symptom:** `malformed database schema`, with every record intact. It also refused if the root pages of `records` and of its index were both zeroed.
- **Cause:** Both tables were reachable only through page 1, and the repair refused before it read `record_copies`. SQLite's integrity check
  also accepts a wrong column name, schema version or read-only flag.
- **Fix:** The repair reads the copies if it can, and then reads `records` through the first page of a new store. `recover` also tests a write,
  and accepts complete copies in place of `records`. The scrub does not, because the attempt and command logs would lose records unnoticed.
- **Test:** `test_flipped_bit_in_the_schema_page_costs_no_record`, `test_only_recover_rebuilds_a_store_from_the_copies_alone` and
  `test_rebuild_from_the_copies_does_not_hide_a_corrupt_newest_version`. Both of the original cases pass. A zeroed first page and each of 2,183
  flipped bits in its header and schema cost no record.
- **Cost:** `recover` reads a later schema version that differs from 3 in one bit (7, 11, 19 and so on) as 3. A store without checksums, which
  this release has never opened, still needs an intact first page.
