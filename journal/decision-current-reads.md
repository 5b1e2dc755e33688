# One read path decides whether an answer is current

**Problem.** Each kind of read had its own rule. Heads and tags took the highest answer within 0.5 s of the first, and only heads said whether
their replica had a quorum. Tasks, spending and attempts took the first answer. The audit log asked the leader, and backups asked it by name.
WRONG-54, 55, 68, 69 and 73 are five ways in which a cut-off replica won.

## Options

Only the last was built. The numbers of the others follow from the cases and the constants.

| Option | Why not |
| --- | --- |
| A longer grace period | A new connection takes three round trips, so 0.5 s fails above 170 ms, and any constant fails somewhere. Every read beside a dead replica pays all of it. |
| Trust a replica that has links to a majority | It lags behind a confirmed command, so `model tag` polled for up to 3 s. A deposed leader keeps its links until they time out. |
| Read a majority from the client, and take the highest | Release follows storage, so no replica of that majority need have released the newest entry. Two restores share their numbers. A client that reaches one healthy replica would always warn. |
| The leader reads etcd | Debian 12's etcd serves stale reads after a pause (K17). |
| **A read index** | Chosen. |

## The mechanism

1. The client asks the replicas in order, with the usual hedge of 0.3 s, and sends `confirm=1`.
2. The worker asks the leader. The leader asks every ledger for the epoch of its newest entry, and reads etcd at the same time. A later leader stores its
   claim on a majority before it releases anything, so a majority without a later epoch proves that this leader's state is current.
3. Head and tags come from that state. Records come from any ledger that has reached its sequence number, in its history.
4. The first confirmed answer wins. An unconfirmed one is used only after every replica has answered, failed or timed out, and after up to 10 s for an
   election. It is never used if the quorum has answered or refused, or if a known recovery has ended its history.
5. One flag of the client then makes the command, `--follow` and `Client` warn.

The status comes only from the leader, which first asks the ledgers in the same way. It omits the read of etcd, so that a slow store stays visible.

## Cost

- A read takes one round trip from its replica to the leader, and one from the leader to its nearest peer. It writes nothing.
- A read beside one silent replica no longer waits 0.5 s.
- Without a quorum, a read waits 5 s for silent replicas, where it waited 0.5 s. A client repeats that wait at most every 10 s. During an election, it
  waits for the new leader.
- The agents of sites do not use this path.

## Wrong guesses

- The first draft ended the wait when the last replica answered, even if that answer was confirmed. A cut-off replica's refusal could then win.
- A confirmed head was not enough. The pages of its ancestors could still come from a discarded history, and failed the whole read. They are now
  verified backward from the head, so such a page counts as that replica's failure.
