# LOSS-36: a restore from a damaged backup discarded intact files

**Found by.** An independent test of the control tools, run by a model.

**Symptom.** The only replica lost its store, and the backup lacked one delta. `restore` moved the last copy of that
delta to `data/replaced-TIME`, which the manual allows to delete.

**Cause.** Since the fix of LOSS-9, `restore` accepts a damaged backup, but it staged only the backup's files.

**Fix.** A file that the backup lacks is read from the node's `data/blobs`, and verified by its digest. So is a delta
that the index omits, and a whole model that cannot be rebuilt. The backup's damage is still named.

**Test.** `test_restore_keeps_a_node_file_that_the_backup_lacks` and
`test_restore_keeps_node_files_that_the_index_omits`. The tests of a file that is lost for good now delete the node's
copy too.

**Cost.** None for an intact backup. `--dry-run` judges the backup alone, so `restore` can succeed where it refuses.
