# The rebuild: etcd is disposable

[contributing/rebuild.md](../contributing/rebuild.md) states the rules, and [ledger.md](ledger.md) covers the entries and their write order.
This replaces [disk-guard-rule.md](disk-guard-rule.md).

## The problem

The disk guard let etcd restart on its own files, so it had to prove that those files had forgotten nothing. It parsed etcd's log and
pages, and `recover` repaired them by hand. Records were still lost (LOSS-74, 77, 80), and three states needed an operator although
no data was lost (HANG-48, 49, 78). With the ledger, etcd holds nothing that a client has seen, so it can always start empty.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| How a replica returns | As a learner; as a new voter | A new voter. A majority runs without it, so adding a voter never costs the quorum. etcd allows one learner, which needed turns, placeholders and a removal lock. The ledger now enforces the majority, whatever etcd's voters are. |
| etcd's fsync | Keep; `--unsafe-no-fsync` | None, because no etcd reads a used directory. That deleted the adaptive election timeout. The test with 1 s for each fsync still passes. |
| Who copies the chain at a join | The core; the supervisor | First the core alone. "Serving" then no longer meant "caught up", and the random fault test would have had to wait for the repair. So the supervisor copies first. |
| Who coordinates | The first reachable name; any replica | Any. With the link A–C down, only B reaches all members. |
| `recover` | A rebuild by the command; an offline commit | Offline, as documented before. One entry is the commit, so the staged replacement of `data/` is gone. |
| etcd's alarms and other stuck states | A repair for each; one timeout | 15 s without a working leader ends in a rebuild. That deleted defragmentation and the `NOSPACE` procedure. |

### What the design lacked, compared with the guard

- **A full disk.** "Every participant stores the start entry" let one full member block a cold start. Such a participant now only
  confirms its nonce. So does an empty one if the others suffice, so that nobody waits for its copy of the chain.
- **A snapshot from just after `recover`.** The design counted it, beside a disk that had missed the recovery, as two faults. The guard
  survived that. So a recovery entry names all replicas, and a token in `/dev/shm` narrows them once.
- **A recovery beside a running majority.** Moving it to `forks` is not enough, because a rollback of that one disk brings back an
  entry that outranks all later versions. A majority records the rejection.
- **Two clusters from one configuration.** The first start entry adds a random ID, which replaces the guard's history ID.

## The guard's guarantees

The first rebuild was weaker than the guard in four cases. All four hold again.

| Case | Mechanism |
| --- | --- |
| A peer fails while a revocation restarts another's etcd (HANG-52) | Verified disks |
| One of five restarts beside a removed replica and an absent member | Verified disks |
| A full disk is intact | A removal takes two entries, and a start entry needs a majority of the head's voters |
| Two rolled-back disks are noticed | Replicas record their peers' acknowledgements within a second, and the identity of one file |

**Verified disks.** A rebuild needed every member, because any participant's disk may have lost what it acknowledged. Memory has not.
A core writes each entry's ID to a memory file of its supervisor before it acknowledges it. What an earlier run of the supervisor
acknowledged is at most the tail that its first etcd member reads. A disk that still has both, and the start entries that it stored, is verified.
An absent member is then harmless if the unverified members are no majority. For four members of five, that is the guard's own rule.

| Option for the revocation's restart | Why not |
| --- | --- |
| Restart on the same directory, unchecked | A truncated log lets etcd commit two entries at one offset, and a rebuild could select the unreleased one. |
| Check the log, or let a second etcd check a copy | That keeps the parser, or `--force-new-cluster` and its defects. |
| Close etcd's sockets with `pidfd_getfd` | It needs ptrace rights, which containers often lack, so the restart would stay as a second mechanism. Not built. |
| Relay etcd's ports through the supervisor | Every Raft message would pass through Python. Not built. |
| Take the floor from the join's copy of the peers' disks | With five replicas, two faulty disks and a late acknowledgement hide an entry. Only etcd's tail covers that. |

**Two entries for a removal.** Verified disks had been rejected before, for this counterexample: the absent member holds an unreleased
entry that removes one of the two. Later it and one rolled-back disk rebuild from that entry, and miss the newer generation. The full disk
failed for the same reason. The cause was that one unreleased entry could shrink the set that a rebuild needs. Now a replica first stops
voting, and stops being a member only in the next entry, which exists only once the first is released. Each voter is thus a member of both
neighbors, so a start entry on a majority of the head's voters is visible from whichever of the three a later rebuild begins. The cost is one
more commit for each removal. The wrong guess was that this had "no fix short of waiting for the full disk".

**Evidence** is not part of the proof, and it is as incomplete as the guard's: two block snapshots go unnoticed if the third replica
stopped within a second of them. Its cost is also the guard's: a majority that is copied to other file systems at once waits for `recover`.

**A destroyed entry still blocks a restart.** It takes damage to six files on three disks, and the guard also waited for the operator
after evidence against a majority. A restart that skips the gap, or a leader that rewrites the chain, would accept the loss of a record
unasked, although a backup may hold it. So the replicas name the entry, and `copy-files` or `recover` ends the wait.

**SEC-19 stays.** Its remaining cases need a proxy in front of etcd, or a new CA.

## The model check

`tests/cluster/rebuild_model.py` calls the production rules. Its docstring lists what it assumes.

| Replicas | Further entries | Recoveries | Search | States or steps | Violations |
| --- | --- | --- | --- | --- | --- |
| 3 | 3 | 2 | Exhaustive | 2,509,047 | 0 |
| 5 | 2 | 1 | Exhaustive | 298,465 | 0 |
| 3 | 8 | 2 | 50,000 random walks | 947,512 | 0 |
| 5 | 8 | 2 | 15,000 random walks | 374,871 | 0 |

That table is from before verified disks and the two entries for a removal. With them, and with full disks counted as intact, the search was
repeated at smaller bounds: exhaustively with three replicas and three entries (352,432 states), and with 40,000 walks for three replicas
and 7,000 for five. Its two reports were faults of the model: a late release of an entry that a rebuild had kept, and a further faulty disk
beside a lost majority. The new rules have had no independent review.

CI runs the two smallest exhaustive bounds and 900 walks. It also removes seven steps of the protocol and fifteen rules, and
each removal has a counterexample. The exhaustive bounds are small, because stale offers and crashes multiply the states. Most
counterexamples were found with bounds of four or five entries, which only the random walks reach.

The search found four mistakes in the first rules:

1. **A partial copy counted as a ledger.** With two disks wiped, an interrupted `recover` left entries on one. A rebuild then ran
   without the operator, and without advancing the counters. A disk now counts only with `released` or a start entry.
2. **An unused recovery entry could outvote a used history**, if a faulty disk held a copy of it. It has no vote now.
3. **The wrong guess: a full disk is intact.** Requiring the start entry on a majority of each known set of members seemed to suffice.
   It does not, because an unreleased entry that nobody showed can name other members. If a faulty disk hides that entry and shows it
   later, it and the full disk rebuild from it.
4. The same holds if the head itself is unreleased, or if a leftover etcd commits during the rebuild.

The last two were fixed later, by the two entries for a removal.

The model omits etcd's internals, blobs, single replicas and gaps during `recover`. It tolerates two outcomes. A rejection that a
rebuild has missed can undo a recovery until its first release. And after two recoveries on different replicas, the first one can
still take effect beside an empty disk, if its replica took no part in the second; that disk has missed a recovery.

An independent review by a model then found five faults that the search had missed, because the model accepted any unrejected
recovery, and counted each disk that missed a recovery as faulty. [ledger-review.md](ledger-review.md) has them, and their fixes.

## The deterministic simulation

`tests/deterministic/supervised` runs `run_supervisor` and the command line unchanged. The interfaces are the operating system's: the
start of a process, and etcd's flags and JSON gateway. No production code had to move, apart from three iterations over sets, which made
runs differ. A command gets a thread that alternates with the scheduler. Raft and TLS are not simulated, and neither is the migration.

About 3,600 random schedules ran at successive commits, at 4 to 9 CPU seconds each. Another 644 runs failed machines before each step of
a cold start, `recover`, `restore` and a replacement, without a violation. They cover three replicas, a cold start of five, and both commands on one.

| Schedule | Finding | Fix |
| --- | --- | --- |
| `rejected_recovery` | **Published versions were discarded.** The recovered replica asked a serving majority to reject it, one replica at a time. The first lost power before its fsync, so the second was in no majority and refused. | All are asked at once. |
| `rejected_recovery` | One disk was rolled back to its rejected recovery, and that entry was damaged. Its `released` file made every rebuild wait. | An entry that only one disk ever held is no evidence. |
| `recover` | A disk was full during its join. It then voted, but counted as empty for 5 s, so a second lost disk stalled the cluster. | The write is repeated after 0.2 s. |
| `lost_replicas` | A silent replica stays a member for 2 s after the first version that it misses, so a restart in that time waits for it. | None. Without a delay of the publication, it cannot be told from a late one. The manual states the 2 s, and the schedule allows them. |

Two expectations of the schedules were wrong. One destroyed the restored disk before the others had copied its files. The other demanded a
file that only the lost majority had held, which `recover` names. The checker now requires caught-up disks, and exempts such a version.

The wrong guess was that uniform faults suffice. They found neither `ignore_absent_members` nor `verify_any_disk` in 25 schedules. The kind
`hidden_entries` aims at entries with one intact copy, and finds them in 5 and in 1 of 12. CI uses directed schedules for nine injected bugs.

The supervisors that `test_lost_disks.py` leaked were that test's fault: it removed a replica from the list that the fixture kills. The
fixture now keeps its own list, and a supervisor of the harness also ends with pytest.

## What the tests on real processes found

- A damaged record in etcd's leader was copied by every join. A second report of damage within 60 s now forces a rebuild.
- `recover` just after the first boot missed the history's ID, which only the start entry had, and caused a wait for "two histories".
- `recover` asked a peer for blobs before that peer's workers ran, and a waiting replica served a discarded history under load.

## The quicker removal

A replica that pauses through one version is removed, and is a member again 0.12 s after it resumes (median of 6; 0.09 to 0.19 s, and
up to 0.35 s at a load average of 80; 0.11 s with two entries for a removal). It needs no join, because etcd's voters do not change. The real cost is that it cannot stand in
for a second replica that fails during the pause. With the guard that held only after 60 s.

## etcd releases

| Defect | Effect now |
| --- | --- |
| Stale reads after a pause, before 3.4.42, 3.5.28 and 3.6.9 | Clients read from the ledger, commits compare the revision, and a join asks supervisors. A stale tail makes the core discard its etcd member. |
| Corruption by defragmentation; `--force-new-cluster` | The supervisor and `recover` use neither. |
| 3.6 turns promoted voters into learners | Nothing is promoted, so that check is deleted. |
| 3.7 answers `keys_only` from memory | The scrub that relied on it is deleted. |
| 3.7 renames `--experimental-peer-skip-client-san-verification` | 3.7 stays refused, because no build was available to test. |

So the accepted releases are unchanged, and no warning was added. These defects are from etcd's changelogs, and were not reproduced. Only
3.4.23 was run.

## Cost

A member that joins through a snapshot can miss its own announcement, and etcd then serves it only after a timeout of 6 s. It votes
and its core stores entries meanwhile. The guard restarted such a learner on its directory, which is no longer allowed. Every cluster
with over 5,000 commits in its generation can meet this on any restart: 1.3 to 7.6 s in 18 runs.
That timeout follows etcd's election timeout. Since that became 2.5 s, such a restart took 1.9 to 11.8 s, with a median of 11.3 s in 6 runs.

## Restart times

`benchmarks/replica_restarts.py` ran three replicas with etcd 3.4.23 on loopback and one disk, on a shared 32-core machine
under other load. A restart includes starting Python, and ends when the replicas follow a leader.

| Operation (6 runs each) | Median | Range |
| --- | --- | --- |
| Restart of one replica (a join) | 1.9 s | 1.8 to 2.0 s |
| The same after 6,000 commits of 20 kB. etcd can then wait 10 s for its own announcement, while it already votes. | 11.3 s | 1.9 to 11.8 s |
| Restart of all replicas (a rebuild) | 2.1 s | 2.0 to 2.4 s |
| Restart of one replica while another is lost (a rebuild) | 2.1 s | 2.0 to 2.4 s |
| From the end of a pause through one version, until the replica is a member again | 0.11 s | 0.09 to 0.11 s |

## A second failure during a return

`test_minority_fault_aborts_nothing[kill-3]` stalled twice on loaded machines. It kills the leader, restarts it after 0.5 s, and kills a follower
one attempt later. A version was published meanwhile, so the first replica was removed. Under load its restart outlasted that attempt, and the
second kill left one member of two. With a follower and no dropouts, the same schedule stalled at the first try, so the two faults overlapped.

| Option | Result |
| --- | --- |
| Let the returned replica A and the verified member B rebuild without the member C | Unsafe. Later B's disk is rolled back, C returns and A is unreachable. B and C then see exactly what they see when A was lost for good and both restarted, where they must rebuild unaided. They would discard what A and B released, with one faulty disk. |
| Remove a replica later | It shortens no outage of minutes, and breaks the rule that two replicas restart once a version has been published without the third. |
| Count a replica as lost until it votes again | Chosen. |

The simulator now holds a fault of one replica until enough returning replicas vote, and fails the run if one does not within 60 s. The test's schedule
and assertions are unchanged, and the returned replica now always has to carry the quorum.

Operators had the same gap: `secagg status` was healthy once a returning replica's workers were connected. It now warns until the ledger counts that replica.
