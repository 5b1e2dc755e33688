# LOSS-7: the scrub read the page cache

**Found by.** An independent test of storage, run by a model.

**Symptom.** Bits that flipped on each disk in turn went unnoticed until a reboot.

**Cause.** The scrub made buffered reads, which also kept the pages cached.

**Fix.** It evicts a file with `POSIX_FADV_DONTNEED` first. Related faults, found by reading: the scrub began at version
0 with each core, and now stores its position; compaction counted a peer that had checked one MiB, and now makes it read
the file from its disk; `compaction.bin` has a checksum; the `.published` marks are fsynced.

**Test.** The last three tests of `tests/coordinator/test_repair.py`, and
`test_corrupt_progress_file_deletes_no_model_that_must_stay_whole`.

**Cost.** The scrub's 4 MB/s now reach the disk. A cache below the page cache, such as ZFS's or a hypervisor's, is not
bypassed.
