# The consensus store and the disk guard

Figures are from three members on loopback, on a shared 32-core machine under varying load.

## Why etcd, through its JSON gateway

The Python Raft libraries either never fsync or leave the log and the transport to the caller. The Python etcd
clients lack mutual TLS or the learner API. A small client on the gateway has both. Leadership is a compare-and-swap on one
record, so neither watches (silent on a paused member) nor leases (revocable by a paused ex-leader) are used.

## Writes during a failover

A write forwarded to a dead leader hangs for etcd's request timeout of 6 s. A short client timeout would cure that,
but would fail every write on a disk whose fsync takes longer. Re-sending on a short timer would multiply 200 kB
writes just when the disk is slow. The client instead polls the local status after 200 ms and sends another copy when a new
term has a leader, without cancelling the first. A commit sent at the instant of the fault took 0.53 to 0.98 s
(36 runs: kill and pause, on 3.4.16, 3.4.23 and 3.5.16). Unconditional puts are sent once, since a late copy could
overwrite a later write.

## Slow disks

With a 500 ms election timeout and every fdatasync delayed by 1 s, no commit succeeded in 63 s. An election needs two
sequential fsyncs within one timeout. A long fixed timeout would slow every failover, so the supervisor measures
the fsync latency while there is no stable leader and restarts etcd with a longer timeout. The first commit then came
after 30 s and each further one took 2.1 s. The return to 500 ms has no test.

## The disk guard

Stop C, write through A and B, stop both, wipe or roll back B, start B and C: plain etcd loses the write. These designs
were considered on paper; only the last was built.

| Design | Why not, or why |
| --- | --- |
| Peers record each disk's progress, nothing else | A copy taken after the last record passes, and in the staged loss C's record is always that old. |
| Always rejoin as a learner | Needs a quorum of the others, so it cannot restart a whole cluster. |
| Restart without a quorum only when all replicas are present | Safe, but with one machine lost, any restart needs the operator. |
| Remove an unreachable member from etcd | Provably safe, but each long partition would cost a rejoin, and the removed member cannot help when a second one fails. |
| Detect copies by inode and ctime, nothing else | Misses block-level snapshots, and fires on `chown -R`. |
| Assume one undetected rollback; record the active set at barriers; start the most recent log first; use both kinds of evidence as well | Chosen. |

Two wishes conflict: B and C should restart while A is away, and A should return to B while C is away. With both
allowed, a rollback of B hides A's return from C, whatever the peers record. The file identity closes this for
file-level copies. For block-level snapshots it remains, and the manual lists it.

Comparing logs needs the last term and index of a stopped member. etcd has no API for that, so the supervisor reads the
WAL framing. `--force-new-cluster` drops entries above the stored commit index, which etcd does not flush, so the override
first appends a state record that commits the whole log.

The model in `tests/cluster/test_admission.py` finds a loss as soon as log order is ignored. 90 random faults under
continuous writers (3 and 5 replicas; kill, pause, wipe and both kinds of rollback) lost no acknowledged write. Power loss
was imitated only by SIGKILL.

## Surprises

- **A running replica was recorded as absent.** The staged loss with a block snapshot lost its write in about one full test run of three.
  The first guess was the documented remaining risk, and a wait was added to the test. That was wrong: the holder had never
  been away. A member recorded the active set from its last poll, up to 0.5 s old and so possibly older than a peer's start. The same stale view
  undid a returning replica's admission barrier at once, with a second barrier. A replica now leaves the set only if a poll that began
  after the barrier misses it too, and the test has no wait. With a silent peer, a barrier takes 1 s longer.
  A member whose own link or event loop is slow can miss both polls of every peer while its barrier succeeds, so a recorded set
  below a quorum is replaced by all replicas.
- **A flipped value was served.** The test that edits a value in the database file failed: etcd checksums its log but not
  its database, and the gateway of 3.4 has no `hashkv`. Values now carry a CRC-32, and a background scan replaces the member.
- **Simultaneous first boots waited for each other.** A new member queries its peers before it answers them. Boots took 0.94 to 3.16 s
  (4 runs). With starts staggered by 100 ms they took 1.10 to 1.18 s (6 runs), but still 1.6 to 3.5 s with all cores busy.
- **A learner that receives a snapshot often stalls for 6 s.** Its own announcement presumably arrives inside the snapshot and is never
  applied. 7 of 12 rejoins took 7.1 to 7.8 s and the rest about 2 s. Restarting the learner once after the snapshot gave 1.6 to 4.2 s
  in 36 runs on three versions.
- **`--snapshot-count` does not bound memory.** etcd 3.4 keeps 5,000 entries regardless. With 200 kB writes and `GOGC=25` the
  heap grew to about 1.4 GiB and stayed there through 10,000 writes. Only smaller records reduce it.
