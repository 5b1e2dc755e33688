# LOSS-94: snapshots can lose confirmed writes unnoticed

**Found by** reviews of the rebuild, and shown by independent tests of backups and of the core.

| Case | State |
| --- | --- |
| A recovered disk's snapshot returns to the container with the unused token, beside an empty disk. | Fixed. The empty disk no longer completes the majority ([recovery-review.md](recovery-review.md)). |
| Two disks return to block snapshots from after the third replica had stopped. | Fixed for snapshots of `data`; open for those of whole node directories |
| A single replica returns to a snapshot, and no site runs. | The same |

**Why no rule over the disks can fix the open cases.** After the rollback, every disk has exactly the bytes that it would have after a power loss at the moment of the snapshots. The cluster must restart by itself after that power loss, so it restarts here too.
Only state outside the disks tells the two apart. Sites and operators have it: they refuse the older history, and a site's receipt stops a single replica.

**Considered, and not built.**

| Evidence | Why not |
| --- | --- |
| The newest released entry in `/dev/shm` | A volume is restored while its machine or container is down, which deletes the file. It would catch mainly a test on one machine. |
| The `anchor` file on a single replica too | It reveals only a copy of the files. It also changes with `chown -R` and with a move of the current disk, and with no peer to outvote it, each of those would stop the only replica. |
| No start before a site has connected | An idle federation could not restart, and the first site need not have seen the newest version. |

**Tests.** The fixed case is in `tests/cluster/test_recovery_review.py`. `test_two_snapshots_from_after_the_third_replica_stopped_lose_no_write` and `test_rolled_back_replica_serves_nothing_before_a_site_connects` pass for `data`, and are expected to fail for whole directories.

## The high-water mark

The argument above assumes that the snapshot covers every byte of the replica. Both reproductions roll back only `data`, and the node directory around it is state outside that disk.
Each supervisor now writes its newest entry there (`cluster/high_water_mark.py`). Unlike `anchor`, it lets a copy of the current disk start. One of several replicas adds it to the acknowledgements that
`list_rolled_back_names` already reads, so no rule of the rebuild changes, and evidence against a minority still has no effect.

**Cost.** One or two small writes a second while entries are released, without an fsync. An fsync for each entry would close the last second, but would slow every commit.

**What it misses.** A crash loses up to a second of the mark, and a power loss what the kernel had not written. A read-only node directory gets no mark. A single replica's mark is bound to its salts, so that a recovery, also by
0.4.0 after a downgrade, ends it; a snapshot from before that recovery is therefore not noticed. For a snapshot of the whole directory, the argument stands.

**Changed tests.** Two tests need a rolled-back single replica to serve, so they now delete the mark too, as a snapshot of the machine does: `test_rolled_back_replica_waits_until_the_operator_accepts_the_loss` and
`test_backup_from_before_a_rollback_does_not_replace_the_disks_history`.
