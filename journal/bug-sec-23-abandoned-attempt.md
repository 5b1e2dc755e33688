# SEC-23: an abandoned attempt's sums and shares stayed on disk

**Found by.** An independent test of recovery and protocol, run by a model.

**Symptom.** After `recover` during an upload phase, that attempt's files were never deleted.

**Cause.** Pruning skipped every attempt before a recovery, because its files may be the last copies of a lost version.

**Fix.** Those attempts are pruned once after each start or recovery, also in `replaced-TIME/blobs`. A file stays if it
is marked as published, is unreadable, or begins like a model, a delta or a certificate. Separate names for transient
files were rejected, because they would not cover existing directories.

**Test.** `test_override_keeps_a_lost_version_but_no_sum_or_share` in `tests/integration/test_lost_files.py`, and
`tests/storage/test_blob_pruning.py`.

**Cost.** One directory listing for each earlier attempt at a core's start.
