# The migration to the ledger, and backups of it

## Problem

Formats 1 to 3 keep their records in etcd or SQLite. The new release must open them whole, survive a kill at any step, and parse no etcd file.

## Reading three etcd directories

| Option | Assessment |
| --- | --- |
| Each replica starts `--force-new-cluster` on its own copy | Needs no coordination, but drops every entry above the stored commit index. etcd does not fsync a change of that index alone, so after a kill the last acknowledged write can be above it on every disk. 3f62261 edited the log for that reason. Rejected by reasoning; not built. |
| Read from the running old cluster during a rolling upgrade | The export races with the old leader's writes, and a copy that votes and is later discarded is a member with amnesia. Rejected. |
| **Restart the old cluster on copies, once every replica runs the new release** | Raft decides the tail, and nobody writes. Chosen. The cost: the cluster resumes with the last upgraded member, and not with the majority. |

Every replica could export for itself, but two runs of the old cluster may decide an unacknowledged tail differently. So one replica
exports, and the others copy its ledger. The exporter reads every member and merges their intact records, which covers a flipped bit in a key, whose
record would otherwise vanish without an error. The revisions in `guard.json` detect a rolled-back voter.

The commit is one rename, of the finished ledger to `data/ledger.migrated`. The old files are then moved aside, because the previous release
would otherwise serve their outdated versions. `data_replacement.py` could have done that, but not with `data/consensus` on its own mount.

The migration repairs nothing. The previous release's `recover` still can, since a refusal changes no file. The exception is the attempt log:
SQLite has one copy of it, and 0.3.0 skips a corrupt record there instead of repairing it, so a refusal would have been permanent.

## A ledger from an earlier upgrade

An independent test by a model lost three versions with one outdated disk. That disk kept the ledger of an interrupted or reverted
upgrade, while 0.3.0 served on with the other two. At the next upgrade, they gave up their stores for any peer's ledger.

| Option | Assessment |
| --- | --- |
| Compare the ledger with the own store only | Not enough. A lagging store matches, copies the ledger, and so makes it a majority. |
| Wait for the operator | Safe, but the advice on the outdated replica is `recover`, which then discards the versions. |
| **Record each store's position in the export; export again if one has advanced** | Chosen. The new export has a further recovery ID, so the outdated replica rejoins unaided. It is refused if it lacks the outdated ledger's newest version. |

A ledger is still adopted without that comparison if a majority has ledgers, or if it is an unused `recover` or `restore`.

The same tester then stalled an upgrade that had run without a removed replica: a member lost its disk, and the removed one returned with
a store that formed no quorum. If only non-members have stores, and none shows a later version, they now copy the ledger. A member's
store beside a single ledger stays ambiguous, because either disk may be the rolled-back one, so that wait names both choices.
A log now counts as lost only after three exits of etcd, because one transient exit let a lagging log win.

## Measured

On a shared 32-core machine with a load average of 50 to 70.

| What | Result |
| --- | --- |
| SQLite store with 52,560 versions (a year), 3 runs | 2.5 to 3.0 s, 24 MB of entries |
| Three replicas of 3f62261 under training, 1 run. One was upgraded 75 s earlier and so removed from etcd; the other two were killed. | A command succeeded 9 s after their start. All 294 versions were kept, and training continued. The documented return to 3f62261 and a second upgrade also worked. |

The etcd path was not measured with a long history. Five replicas were not migrated in any test.

A second run of that upgrade, with format 4 on the wire and 3 s instead of 75, resumed after 4 s and kept all 24 versions.

## Backups

- A backup stores the chain's entries unchanged and twice, so `recover --from` treats it as one more disk. `manifests/` and the command log in the index are gone.
- **Parity stays.** The second copy covers only entries. A second copy of the blobs would double a backup, and parity costs 1/32.
- `restore` writes a new chain from the backup's records, instead of copying its entries. One path then serves old backups, new ones and
  those with a gap, and it holds the records in memory without each entry's state. The cost: replicas with old disks move their whole chain to `ledger/forks`.
- `restore` is no alias of `recover --from`, because its documented meaning is to discard later versions. They share their last step.
- A first rule kept the backup's head whenever it ranked above the cluster's. A backup of a `recover` that was later rejected would then have
  failed for ever. The rule now applies only without a leader, and within one history.
