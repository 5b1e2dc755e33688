# HANG-104: after `chown -R`, a cold start reported three lost disks

**Found by.** An independent test of the replicated core.

**Cause.** The identity of `data/anchor`, which reveals a copied disk, included its ctime. Every change of an owner or a mode updates that.

**Fix.** The identity is the inode and the birth time, from `statx`. A file counts as a copy if it was born after the recorded time. So
the ctime that an earlier release recorded stays valid, even if the `chown` precedes the upgraded release's first start.
The inode alone is not enough, because ext4 reuses the number at once.

**Cost.** This fix missed a restore in place, which was [LOSS-105](bug-loss-105-restore-in-place.md). A file system without birth times,
such as NFS 3, keeps the ctime and with it this wait, because the alternative is to miss a restored majority.

**Tests.** `tests/cluster/test_replica_disk.py`.
