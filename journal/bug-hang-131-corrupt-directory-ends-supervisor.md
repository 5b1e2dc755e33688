# HANG-131: a corrupt `data/` or `data/consensus` blocked a cold start

**Found by.** An independent test of the fix of HANG-105.

**How it showed.** After one flipped bit in either ext4 directory, the supervisor exited with "Bad message", and the other two waited for the absent member.
With a corrupt `etcd.temporary`, that replica's etcd never started again.

**Cause.** The checks for an earlier release's store and for an interrupted `recover` raised `EBADMSG` before the supervisor answered its peers.

**Fix.** Those checks take a path in a corrupt directory as absent. At worst the disk then counts as empty or older, which a rebuild tolerates on a minority.
Each start of etcd renames a corrupt directory of its own. A corrupt `data/` cannot be replaced, so that disk counts as lost.

**Cost.** The renamed directory keeps its space, about 128 MB of etcd's log, until the file system is repaired.

**Open.** A single replica does not serve if the block of `data/ledger` that names `copies` is corrupt. No data is lost, and `e2fsck` repairs the directory.
Both copies are reached through that block, so the second would have to move out of `ledger/`. That changes the layout that backups, the migration
and operators move as one directory.

**Tests.** `test_cold_start_replaces_a_corrupt_directory_of_etcd`, `test_start_tolerates_a_corrupt_data_directory`, and the expected failure
`test_single_replica_survives_a_corrupt_ledger_directory`.

**A second look.** Hard links to every entry in a sibling directory would survive that block without changing what operators move. They were not built. They need one more fsync in each commit, or else the replica could restart
from an incomplete set and lose a version silently, which is worse than the wait. And a single replica would still stop at a corrupt block of `data` or `data/blobs`, whose files have one name each.
Its log now names the remedies, and [`restore` works](bug-hang-144-recovery-beside-corrupt-directory.md) on such a disk.

## A built attempt: the second copy beside `ledger`

`open_node_ledger` wrote the second copy to `data/ledger-copies`, and still read the earlier locations. That needs no further fsync. The expected failure passed, and so did `tests/storage/test_ledger_directory.py`.
A single replica's ledger of four entries then showed the price:

| Step | Result |
| --- | --- |
| Move `ledger` away | The replica still lists all four entries, and finds no damage. Moving a ledger away no longer retires its history. |
| Put an older `ledger` of one entry in its place | The replica lists the four entries under the older `released`, and finds no damage. It would continue from the union of both. |
| Open the moved directory | All four entries lack their second copy. |

The migration, `restore` and operators replace `ledger` with one rename, and no rename replaces two directories. 0.4.0 would not update the sibling after a downgrade either.
The attempt turns a wait without a loss into a history that nobody selected, so it was discarded.
