# HANG-9: restore stopped halfway at a mount point

**Found by.** An independent test of recovery, run by a model.

**Symptom.** With `data/staging` on its own file system, `restore` failed with EBUSY after its commit, and so did every
later command on that replica.

**Cause.** The plan named every entry of `data/`, and a mount point cannot be renamed.

**Fix.** `restore` replaces only the store and `blobs`. Both commands refuse before the commit if one of those is a
mount point. A plan that 0.2.0 committed now finishes, because `staging` is skipped. The plan has a checksum. `restore`
also divides its records into transactions by size: 128 manifests of over 8 KiB exceeded the store's 1 MiB.

**Test.** `tests/administration/test_restore.py`, the last four tests.

**Cost.** None.
