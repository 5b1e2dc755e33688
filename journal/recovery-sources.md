# Which history `recover` continues

## The problem

`recover` took the entry with the highest position, and `restore` and `backup` compared version numbers. An independent tester, a model, showed that neither identifies a history.

| Trigger | Result | Fix |
| --- | --- | --- |
| Snapshots of all disks start once, and a backup has later versions | The rebuild's generation outranked the backup, whose versions were silently ignored. | Heads are compared by content. |
| `recover --from` is killed after it has copied the chain | Its repetition took the copied head for one that an earlier recovery had seen and discarded. A start served a part of the copy. | Only a `DiscardVersions` record proves a discard. A list of the copied entries undoes the copy. |
| `restore` beside a replica on another branch with fewer versions | Nothing was named, and no acceptance was needed. | The manifests are compared. |
| `restore` beside running replicas of 0.3.0, or in the migration | They counted as unreachable. | Any answer without a report refuses the command. |
| `backup` after a snapshot or an older backup of the same version | It dropped the only copy of later commands. | It refuses. |
| The entry of `recover --version` is lost | Its deletions were lost, and the discarded records followed the head. | The deletions follow from the head. |

## The rule

The highest entry is the first candidate. Another head replaces it if it has all of its versions, and further versions or a
superset of its commands. Versions outrank commands, because a command can be repeated. Everything else that a source has is named before the prompt.

A recovery that has taken effect is final for the replicas that missed it, since stopping them is the documented way to discard versions.
It is not final for `--from`: a better backup may turn up after the restart. The first version of the rule denied that, and so left no way back to `ledger/forks`.

The fixes had faults of their own, which the tester found: a backup's head is that of its index, and not its file `released`; the first version beyond the
kept one decides whether a branch was discarded, and not its head; and a recovery does not excuse the loss of commands that it never saw.

## A replica that is cut off during a recovery

It cannot tell that from a lost quorum, in which it must serve reads and backups. So it serves on, and clients decide.
The known issue understated the fault: `get_head` took the highest head even beside the recovered majority, without the warning, and pinned it.
Each head now names its recovery. A directory that has seen a majority follow a later one accepts only version 0 or its own pin from the old history.
A directory that reaches only the cut-off replica, and has never seen the recovery, has no evidence of it, and gets the warning.

## Two recoveries on different replicas

A recovers and stays down. B recovers and serves with C. Then C loses its disk while B is down, and A starts. A and C see exactly what they would see if B
and C had been lost before A's recovery, and there the manual promises that a majority serves. So no rule of the replicas separates the two. An expiry of the token would only shorten the window, at
the price of slow recoveries. Two of three disks are faulty here: A missed a recovery, and C is empty.

The damage is now bounded. A's history opens no attempt without the authority's signature, `resume` and `sync` refuse in a directory that has seen B's versions, and
`recover --from data/ledger/forks` on B brings them back (`test_abandoned_recovery_beside_an_empty_disk_trains_nothing_and_can_be_undone`).
