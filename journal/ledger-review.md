# Independent review of the ledger and the rebuild

The reviewer is a model that wrote none of this code. The question was whether the ledger and the rebuild keep P1, P5, P6
and the guarantees of the disk guard of 3f62261.

## Method

I read `storage/ledger`, `coordinator/ledger`, the leader's election, the join, the rebuild, `recover` and the model
check. Each lead then ran on real supervisors and etcd members. R1, R6 and R8 used the whole product through its
commands. The others used `tests/support/replica_group.py`, whose core is the production ledger without the round
protocol. R1 passed with three replicas, and R2 to R5 passed without their triggers. R2 and R5 also ran on 3f62261.

## Findings

The replicas are a, b and c. "Draft" means that the case passed on the owner's working tree, before its commit.

| | Result | Trigger | Cause | Fix |
| --- | --- | --- | --- | --- |
| R1 | A confirmed command was lost, and a discarded version replaced a published one. No loss was named. | A single replica continues after a `restore` or `recover`. A later `recover --from` offers the older backup. | `is_recovery_entry` held for every entry of the recovery's generation, so the head counted as an unused recovery. | It requires offset 1 (18c4b42). |
| R2 | A released write was lost. 3f62261 kept it. | c has an unused recovery, and reaches a but not b. a and b serve, and then a restarts. | Only a join rejected a recovery. The ported test no longer waited for the rejection. | One replica of a serving majority rejects it (18c4b42). |
| R3 | No rebuild completed. | c has been removed. Its supervisor answers, but its disk hangs or fails with another error than EIO. b restarts. | The forecast omitted c, but the rebuild needed an offer from every reachable replica. | Only the needed replicas participate (18c4b42). |
| R4 | a and b waited for a removed replica. | c is killed while it copies the chain in a rebuild. | The start entry named c as a member, which made it required. | The start entry names only required replicas, and the others join (18c4b42). |
| R5 | The history from before a recovery served again. 3f62261 waited. | b missed the recovery. Later a loses its disk while c is down, and b returns. | An empty disk counted as a member's answer. | Without a majority of ledgers, all replicas must answer (18c4b42). |
| R6 | A paused leader was removed after 16.9 s, not 15 s. | The leader is paused in an idle cluster. | The count began after the election. | The timeout is 10 s (c81f105, checked). |
| R7 | Five replicas wait where 3f62261's manual promises a restart. | One has been removed, a second is down but still a member, and a third restarts. | A rebuild needs every member. The guard also trusted the memory of running members. | None. The wait is safe, and can begin only before the second is removed. |
| R8 | A rolled-back replica listed versions 0 to 1 of 3 without a note. | It runs alone, and the client has seen no later version. | The design's `unconfirmed` mark was absent. The watermark held. | The commands warn (c81f105, checked). |

## Verdicts on the departures from the design

| Departure | Verdict |
| --- | --- |
| Offline `recover` with a token in `/dev/shm` | Safe after R1 and R5. A crash before the token exists only makes every replica required. |
| A full or empty disk confirms without storing | Safe while that disk counts as faulty. This is slightly weaker than the guard's stated guarantee: beside a full disk, a second disk that hides an unreleased removal and later shows it again can lose a write. I derived that case and did not run it. |
| A majority records a rejected recovery | Not sufficient (R2). One replica of a serving majority must suffice. |
| A joiner is a new voter | Safe, because a majority runs without it and a release needs a majority of ledgers. |
| etcd without fsync | Safe, because no etcd starts on a used directory. |
| Removal after a timeout or a missed version | Safe. Replicas are now removed sooner, and a failure of a second one then stops the cluster until that one returns. |

I found no fault in the write order, in the nonce that fences a rebuild, or in the deletion of superseded entries.

## The model check

It calls the production rules, and it fails when one is removed. Its assumptions hid R2 to R5: it accepted any recovery
whose replica had not joined, checked waits only with all replicas or in settled states, had no failing offer, and
counted every disk that missed a recovery as faulty. 18c4b42 adds steps or checks for R2, R4 and R5.

It still omits single replicas, gaps, `lost_id`, how `recover` ranks an unused recovery, failing offers and etcd's member
list. A join is one atomic step. In the test suite, the exhaustive search covers two entries with three replicas and one
entry with five. Longer schedules are random.

## Random faults

Two writers ran for 110 s while replicas, cores and etcd members were killed or paused. A fixed minority of the disks
was wiped or rolled back. Each run had 81 to 90 steps and ended in generation 4 to 9. Every acknowledged write had to be
on every replica afterwards, with no operator.

| Code | Runs | Acknowledged writes | Lost | Stalls |
| --- | --- | --- | --- | --- |
| 71307fd | 2 with three replicas, 2 with five | 5,730 | 0 | 0 |
| 18c4b42, before its commit | The same seeds | 6,059 | 0 | 0 |

## Wrong guesses and open leads

- I expected a read-only core to prune blobs by its stale state. The pruner waits for a leader's state.
- R1 did not show at first, because the backup's head had records and equalled the disk's old head. It needs a head
  without records, such as a leader's claim.
- Not run: with five replicas, a joining etcd may read the member list from a peer that is cut off from the others, and
  take its previous member ID. I expect an exit and a retry.
- Not run: network partitions other than R2's, real power loss, and the migration. I did not review `backup`.
