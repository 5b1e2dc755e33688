# HANG-105: one corrupt directory blocked a cold start

**Found by.** An independent test of the replicated core.

**How it showed.** One flipped bit in the ext4 directory `ledger/copies` made its replica count as unreachable. A single replica waited too.

**Cause.** Only reads of files treated `EBADMSG` and `EUCLEAN` as damage. Listings, writes and deletions raised them.

**Fix.** All of them now skip a corrupt directory, and a write continues with `ledger/spare`, so the scrub restores the second copies.
A rename of the directory was rejected for this case: ext4 may read its first block for that, and a single replica has no other way on.
If no directory lists any entry, the disk counts as lost, and a join tries to rename it.

A review found that this also hid an `EIO` from the undo of an interrupted `recover`, which now keeps its record and fails.

**Cost.** One failing call for each write, until the file system is repaired.

**Tests.** `test_corrupt_directory_loses_no_entry_and_no_copy`, `test_corrupt_ledger_counts_as_lost_and_is_moved_aside`.
