# LOSS-77: one zeroed sector in the last etcd database makes `recover` fail (open)

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** `recover` fails if a page header in etcd's database is damaged. Without another disk, the versions after the backup are lost.
- **Cause:** bbolt panics when it walks the pages.
- **Tried:** The tester deleted the database, and `recover` then replayed a log that was complete from index 1. After etcd's first snapshot, a fix probably has to extract the records from both files. There was no time for that.
- **Test:** `test_override_survives_a_zeroed_sector_of_the_database`, which is expected to fail.

A later independent test, run by a model, found that one flipped bit in the revision of an old record also makes `recover` fail. That case has no test of its own.
