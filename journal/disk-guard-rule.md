# One rule for the disk guard

The guard of [consensus-store.md](consensus-store.md) lost writes in five ways with a majority of intact disks (LOSS-10, 11, 12, 17
and 19). It assumed one silent rollback, trusted a member across restarts of etcd, and recorded who was *reachable*, which etcd
does not enforce. docs/consensus.md has the new rule and its proof. This file says why that rule.

## What cannot be had

A runs, B restarts, and C is silent. If B and C could have committed while A was cut off, and B's disk was then rolled back, A and B see
exactly what they see after an ordinary restart of B beside a dead C. So at most one of these two can resume:

1. C is down for long, and A or B restarts.
2. C is down, A fails or is cut off, and C returns to B.

The first guess was that only "both restart" had to wait, because a running member cannot have been rolled back. But a running member
can lag, and the argument above restarts only one.

| Option | Result |
| --- | --- |
| More evidence: rewrite `anchor`, record more often | Fixes rsync, but not a block snapshot. |
| Always wait for all replicas or a running quorum | Safe. With one machine dead, every restart is an outage until an operator acts. |
| Allow 2 beside one fixed replica only | Safe only with evidence of when the other stopped. It helps for one survivor in three, and that one can never restart. |
| Record absence, and have the absent supervisor stop its etcd | Depends on clocks, and on a supervisor that may hang. |
| Remove an absent member from etcd, and otherwise wait | Chosen. It keeps 1, which is one lasting failure, and gives up 2, which is two at once. etcd enforces it. |

## Costs

| Situation | Before | Now |
| --- | --- | --- |
| A replica restarts after another died for good | Resumed after about 3 s of absence | Resumes after 60 s of absence. Sooner, it needs the other's successor. |
| One is down, a second fails, the first returns | Resumed | Waits for the second or its successor |
| The same after the first was removed, and the second's disk is lost | Resumed | The third overrides the others once all run (HANG-49) |
| A replica returns after more than 60 s | Resumed | Rejoins as a learner |
| Five replicas lose power | Four sufficed | All five |
| First boot | A majority | All |

A shorter absence would shrink the first row's interval and widen the third's. 60 s outlasts a restart of the service. No measurement chose it.

## The search

`tests/cluster/admission_model.py` visits every state that stops, starts under any reachability, writes, barriers, removals, rejoins and
faults of a minority of disks can reach, and calls the production rule at each start. It fails if a member that lacks an entry can win
an election, or if no quorum starts with everyone present. It finds a violation if the rule ignores absent members, the order of logs, or
the voters of an older log.

| Replicas | Entries | States from a whole cluster | States after a removal | Run by |
| --- | --- | --- | --- | --- |
| 3 | 3 | 37,027 | 44,502 | The test suite |
| 5 | 1 | 6,100 | 26,540 | The test suite |
| 3 | 4 | 173,712 | 251,808 | `SECAGG_TEST_EXTRA_ENTRY_COUNT=1`, 1 minute |
| 5 | 2 | 355,107 | 1,485,923 | The same, 12 minutes |

A third search starts from an override (LOSS-43). For three replicas it visits 8,669 states with 3 entries, in the test suite, and 78,383 with 4.
For five, the first write is the fourth entry. That search ran once, before the rule for the last voter existed: 1,310,370 states in 37 minutes
on a loaded machine, without a violation.

It does not model terms, uncommitted entries, abandoned learners, placeholders, the rejection of an override, or the announcement that orders
two simultaneous starts. Tests on real processes cover the last four.

## Planned restarts

etcd reads its revocation list at each TLS handshake (`checkCRL` in `client/pkg/transport/listener_tls.go`), and never checks an
open connection again.

| Option | Result |
| --- | --- |
| Rewrite the list, and do not restart | Refuses new connections. A stolen key keeps full access through an open one. Not built. |
| Restart if the rule would admit the member again | The prediction races with failures and removals (HANG-52 and 53). |
| Apply a write, stop, check that the log has it, and start | Chosen. The peers see a pause, so the rule and the search are unchanged. |

A log that was truncated or replaced earlier lacks that write. A disk that loses only later entries, during the restart itself, is not
noticed. Admission has such an interval too, between reading the log and starting etcd.

## Wrong guesses

- **Exit code 0 counted as corruption.** The search stopped at a member that had acknowledged its own removal and held the only intact
  copy. In production it would have exited twice and counted as a lost disk. A removed member's log now still counts.
- **Cached reports seemed good enough to plan a restart.** A replica restarted for a revocation on the strength of the revoked
  replica's last report, and then waited for it for ever. `test_revoked_member_is_removed_once_and_a_new_key_rejoins` found that. Polling first still left a race.
- **Only a log with the newest barrier was taken to know of a removal.** A revoked placeholder votes until its peers have restarted, so
  one of the three others missed a barrier and then waited for both revoked replicas. Any barrier with the same members now suffices.
