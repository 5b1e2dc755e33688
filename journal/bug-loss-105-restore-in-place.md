# LOSS-105: a majority that was restored in place served its older history

**Found by.** An independent test of the fix of HANG-104.

**How it showed.** After `rm -r data/ledger && cp -a BACKUP/. data` on all replicas, a leader was elected at version 2, although version 6 had been published.

**Cause.** That fix compared only the inode and birth time of `anchor`, and an overwrite keeps both. It assumed that such a copy keeps the newer entries.

**Fix.** A restore that sets no times gives `anchor` a later mtime. One that preserves them gives an earlier mtime to `disk-evidence` and `ledger/released`,
which the replica keeps replacing with new files, so each is then born after its mtime. `chown` and `chmod` change neither time.
Each start of etcd replaces `disk-evidence`. This also notices `rsync -a`, which skips `anchor` and which 0.4.0 missed.

| Rejected option | Reason |
| --- | --- |
| Return to the ctime | HANG-104 returns, and `rsync -a` stays unnoticed. |
| Replace `anchor` with each record | A power loss between the two writes makes an intact disk count as a copy. |

**Cost.** One small write for each start of etcd. An overwrite with preserved times stays unnoticed if the replica has replaced neither file since the backup.
That needs a backup from the last second of a running replica, or from a stopped one that has not run since, which lacks nothing.

**Test.** `test_restore_in_place_is_a_copy_until_the_replica_has_caught_up`.
