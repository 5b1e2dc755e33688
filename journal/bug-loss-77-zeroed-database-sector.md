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

## A lowered element count

etcd starts without the last items of such a page, so neither repair ran, and the override gave every replica the incomplete store.

- **Fix:** Before each start of etcd on the private copy, `restore_element_counts` walks all buckets. It raises a count if the first key's offset
  implies more elements and all of their keys and values are contiguous. bbolt's `WriteInodeToPage` puts the first key directly after
  the last element, so both counts are equal on an intact page, and nothing is written.
- **Rejected without a trial:** Running the first repair on every disk would also rewrite the revisions of intact ones. A comparison with the state record
  cannot find a missing command record, because their sequence numbers have gaps.
- **Test:** `test_override_keeps_the_items_after_a_lowered_element_count`, `test_override_keeps_the_last_child_of_a_branch_with_a_lowered_count`
  and `test_only_a_lowered_element_count_is_rewritten`, which flips 1,024 single bits.
- **Cost:** Each start of etcd in an override first reads every page's elements. This was not timed on a large store.

With etcd 3.4.23, three replicas, 20 keys and a count that is lowered by one:

| Page | Keys lost without the fix | With it |
| --- | --- | --- |
| The second leaf | 1 | 0 |
| The last leaf | 1 | 0 |
| The branch | 3 | 0 |
| The list of buckets | 0 | 0 |

36 intact databases with 399 pages stayed identical byte for byte. Each of the 2,233 possible lower counts in them was restored exactly.
The `recover` command kept all 7 command records after the counts of all 5 leaves were halved. Not tested: other etcd releases, and a branch
whose omitted child page etcd has reused for other data.

## A corrupt record of an earlier version

An independent test of the repairs, run by a model, zeroed part of such a value. etcd started, so the log was not replayed, and `recover` failed.

- **Fix:** If that record's checksum fails, `recover` searches the log's files for a put of its key. It accepts only the value whose digest the
  next version names. Unlike a replay, which was not tried, this needs no complete log and changes no other record.
- **Test:** `test_recover_replays_a_complete_log_for_an_uncorrectable_version`. The original case passes.
- **Cost:** One read of the log for each such record. Other kinds of record have no such digest, and stay under LOSS-74.

## What stays open

Each case has a test in `test_damaged_disks.py` that is expected to fail.

| Damage | Why the repairs do not cover it |
| --- | --- |
| Items are destroyed, and the log is not complete: etcd keeps two segments of 64 MB, and a replica that joined from a snapshot has no earlier entries | A database of only the intact items was considered and not built. It would silently lack unknown records, such as the newest state or a revealed set. The log cannot supply them, because it does not record which transactions succeeded. |
| A page's element count is lowered, and etcd rewrites that page before the override | The new page is consistent without its last items, so the loss is silent. Freed pages may still hold them, but also hold records that were deleted on purpose. The test reaches this state through an override with the repair disabled. |
| An entry is unreadable in an earlier log segment before etcd has flushed it to the database, which takes about 100 ms | The disk has no other copy of that write. `recover` works without the `.wal` files, and then loses the unflushed writes. |
| The record of an earlier version has several flipped bits, and the log no longer has it | Neither the database's current records nor the log has a copy. Its test is in `test_corrupt_state.py`. |
