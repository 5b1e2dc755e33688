# LOSS-77: one zeroed sector in the last etcd database makes `recover` fail (partly open)

- **Found by:** Two independent tests of the operator's tools, run by models. The model that worked on it found the lowered element count.
- **Symptom:** `recover` failed after a zeroed sector in etcd's database, or a flipped bit in a record's revision. Without another disk, the versions
  after the backup were lost.
- **Cause:** bbolt panics when it walks the pages, and etcd exits if it cannot find a revision that it has indexed.
- **Fix:** Only if etcd exits, an override tries two repairs on its private copy. The first rewrites each page header, revision and branch key from the
  items. The second deletes the database and replays a log that is complete from index 1. A result counts only if it has the latest write
  of each key that the damaged file still shows, because a log that an earlier override has padded does not reproduce its database.
- **Test:** `test_override_survives_a_zeroed_sector_of_the_database` and `test_damaged_disks.py`. Both original cases pass.
- **Cost:** Each override lists all keys once. On a damaged disk it starts etcd up to two more times.

## What stays open

Each case has a test in `test_damaged_disks.py` that is expected to fail.

| Damage | Why the repairs do not cover it |
| --- | --- |
| Items are destroyed, and the log is not complete: etcd keeps two segments of 64 MB, and a replica that joined from a snapshot has no earlier entries | A database of only the intact items was considered and not built. It would silently lack unknown records, such as the newest state or a revealed set. The log cannot supply them, because it does not record which transactions succeeded. |
| A page's element count is lowered | etcd starts without the page's last items, so no repair runs. The first repair derives that count, but it would have to run on every healthy disk too. |
| An entry is unreadable in an earlier log segment before etcd has flushed it to the database, which takes about 100 ms | The disk has no other copy of that write. `recover` works without the `.wal` files, and then loses the unflushed writes. |
