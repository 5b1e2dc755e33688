# Incarnations instead of numbers from the clock

## The problem

Sites refuse a serial or an attempt number below one that they have seen, and nodes refuse a lower epoch or sequence
number. A recovery can return to any earlier state, so 0.3.0 jumped to 100 times the federation's age in seconds.
`first_prunable_attempt` held the result, and served as a pruning bound, a cache key, a restore flag and the minimum serial.

- A wrong clock stopped training (HANG-33). The correction trusted the unsigned reports of `min_survivors` sites.
- The authority signed whatever minimum serial the leader named, so a dishonest leader could use up all serials for good.
- An aggregator that ran through a recovery on a wrong clock had to be restarted by hand.

## What can tell two restores of one backup apart

Both start from the same bytes, and possibly on an empty disk. A number that orders them must come from a clock, from
the authority's record or from the sites. Random bits make them distinct, but give no order.

| Option | Assessment |
| --- | --- |
| `recover` counts from what it sees | Both restores get the same number. |
| Sites keep a set of random recovery IDs, without an order | Runs cannot collide, and no signature is needed. But serials need an order against rollbacks, and a coordinator could show a site a lost policy that this site never saw. |
| `recover` counts provisionally, and `sync` corrects the number | Training resumes without the authority's key, but collides whenever `sync` is skipped. It needs both mechanisms. |
| The number in the policy, together with the nonce | Two recoveries then sign different policies with one serial, which `sync` takes for a fork. |
| **`recover` draws a nonce, and the authority signs (number, nonce)** | Chosen. The documented restart already ran `sync` with the passphrase before `resume`. |

These were compared by reasoning; only the last was built. "Generation" is the lifetime of an etcd cluster, so the new
number is an **incarnation**, as in Oracle's point-in-time recovery.

## The design

- The number is the high part of serials and attempt numbers, as the epoch is in a ZooKeeper `zxid`. A separate field would
  have changed every blob path, store key and comparison. The factor is 10^12, because 0.3.0 stays below that on any clock that it accepted
  for attempts, so all stored data is incarnation 0 and needs no migration.
- If the authority was restored too, it can sign a number a second time. A site refuses a second nonce for one number, and
  reports the signed document. One report suffices, and none can be forged. `status` then asks for another `sync`.
- **A dishonest coordinator gains nothing over 0.3.0.** The guard still requires (policy serial, attempt) to increase, and only the authority raises
  the serial. An attempt number must now also lie within the policy's incarnation. A false recovery makes the authority
  count up by one, instead of to any value. One limit remains, as a reviewing model showed: if the authority was restored, the
  coordinator can hide the sites' reports, and a lost roster then outranks a new one. 0.3.0's leader could name a low serial likewise.
- Epochs and sequence numbers cannot wait for the authority. They move to the range of the ledger's count of recoveries,
  which orders all histories that the command knew. For the others, a process follows the nonce of a majority of the replicas.
  It exits when the nonce changes, which replaces the cache key.
- `first_prunable_attempt` stays, only as the pruning bound. It cannot be derived, because a state that 0.3.0 recovered
  has a bound inside incarnation 0, below which lie the last copies of lost versions.
- `--accept-disclosure` of `recover` stays unsigned. No attempt follows it without the authority's signature now, and sites that
  have seen a discarded version still need their own `accept-loss`.

## Costs

- Training no longer resumes without the authority's key. `resume` signs if the key is there.
- If both backups predate an earlier recovery, and no site is connected during `sync`, it takes a second `sync`. The clock needed none.
- 13 digits in attempt numbers and serials, instead of 7 to 10, and at most 8,999 recoveries.

## A wrong guess

`recover` first kept raising the attempt count to the highest directory in `data/blobs`. With a restored authority, that count
could lie in a higher incarnation than the signed one, and sites would have refused every attempt. Without any raise, the
shares of a lost attempt stayed on the disk until `sync`. `recover` now marks the rest of the policy's incarnation as used.
