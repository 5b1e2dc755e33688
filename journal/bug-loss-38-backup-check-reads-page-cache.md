# LOSS-38: the checks of a backup read the page cache

**Found by.** An independent test of the control tools, run by a model.

**Symptom.** Two bits of a model flipped on the backup's device in turn. `backup --full` repaired neither, and `restore
--dry-run` passed. After a remount, no version was restorable.

**Cause.** The mistake of LOSS-7: `read_intact_blob` and the comparison in `write_parity` made buffered reads.

**Fix.** Both evict the file first. The index, which each `backup` run rewrites and which has two copies, is still read
through the cache.

**Test.** `test_verification_bypasses_the_page_cache` and `test_parity_comparison_bypasses_the_page_cache`.

**Cost.** `restore` reads each file from the disk twice, even if the backup fits in memory. A cache below the page cache
is not bypassed.
