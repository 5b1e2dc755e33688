# LOSS-86: a new job's directories were not fsynced

**Found by.** A review of the design, run by a model, and confirmed with `strace`. No actual loss was shown.

**Symptom.** `job create` returned without an fsync of `data`, `data/jobs` or `data/jobs/NAME`. After a power loss, a
file system that does not order such metadata could lose all blobs of the job while the ledger names them.

**Cause.** `mkdir(parents=True)` in `BlobStore`, which then fsynced only the two lowest directories. The same call
created the parents of a ledger, a backup and a federation directory. The supervisor's status file and a site's model
cache created `data` without an fsync, and `create_directory` then skipped the existing directory.

**Fix.** Those calls, and the ones for a trainer's directory and for replaced data, use `create_directory`. Several
processes share a blob store, so one may find a directory whose creator has not reached its fsync, or was killed. Each
`BlobStore` therefore fsyncs its parents once, before its first write. Rejected: a process-wide set of durable paths,
which would make a replay in the deterministic simulator depend on earlier runs. Staging directories and the client
directories of `init` stay unsynced, because both can be created again.

**Test.** `tests/storage/test_durable_directories.py`.

**Cost.** At most four directory fsyncs for each process and job, and one `stat` for each written blob.
