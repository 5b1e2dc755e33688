# LOSS-94: snapshots can lose confirmed writes unnoticed

**Found by** reviews of the rebuild, and shown by independent tests of backups and of the core.

| Case | State |
| --- | --- |
| A recovered disk's snapshot returns to the container with the unused token, beside an empty disk. | Fixed. The empty disk no longer completes the majority ([recovery-review.md](recovery-review.md)). |
| Two disks return to block snapshots from after the third replica had stopped. | Open |
| A single replica returns to a snapshot, and no site runs. | Open |

**Why no rule over the disks can fix the open cases.** After the rollback, every disk has exactly the bytes that it would have after a power loss at the moment of the snapshots. The cluster must restart by itself after that power loss, so it restarts here too.
Only state outside the disks tells the two apart. Sites and operators have it: they refuse the older history, and a site's receipt stops a single replica.

**Considered, and not built.**

| Evidence | Why not |
| --- | --- |
| The newest released entry in `/dev/shm` | A volume is restored while its machine or container is down, which deletes the file. It would catch mainly a test on one machine. |
| The `anchor` file on a single replica too | It reveals only a copy of the files. It also changes with `chown -R` and with a move of the current disk, and with no peer to outvote it, each of those would stop the only replica. |
| No start before a site has connected | An idle federation could not restart, and the first site need not have seen the newest version. |

**Tests.** The fixed case is in `tests/cluster/test_recovery_review.py`. `test_two_snapshots_from_after_the_third_replica_stopped_lose_no_write` and `test_rolled_back_replica_serves_nothing_before_a_site_connects` are expected to fail.
