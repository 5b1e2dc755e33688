# LOSS-98: `coordinator replace` and `recover` counted archived copies that no bucket had

**Found by** an independent test of backups.

**Symptom.** `replace` gave up the only disk with versions that the buckets had lost, or that a replica listed as archived after it had missed a recall. `recover --from BACKUP` skipped such files, and said that the archive held them.

**Cause.** Both took the ledger's list of archived groups as proof of a copy.

**Fix.**

- `recover --from` reads every archived file back, and copies the offered file to the disk unless a bucket returns it. The replica then repairs the buckets. Without a source, it reads for at most 10 s. Either way it reports intact, lost and unread versions separately.
- `replace` asks a remaining replica for the versions that it finds now (`GET /v1/archive/held`). The buckets must list each file with its size, the scrub must not have found it lost, and the newest files are read again for a fifth of the timeout.

**Options for `replace`.** The scrub's last result can be older than the loss, and is empty while one bucket is unreachable, as after the loss of a region. A whole read-back would take hours for a large archive, while the cluster lacks a replica.
A stopped replica can hold only the groups that moved after it had stopped, so the newest are read first.

**Cost.** `recover --from` downloads the archive once, as `restore` does. `replace` lists the buckets, and refuses without `--allow-loss` while none answers.
It can still miss an old object that is corrupt in every bucket at its right size, until the scrub finds it or `--timeout` is long enough.

[LOSS-107](bug-loss-107-replace-counts-unread-archive.md) has replaced this check by a whole read-back.

**Tests.** `test_recover_copies_the_archived_files_that_no_bucket_returns` and `test_replace_counts_only_the_archived_versions_that_a_bucket_has_now`.
