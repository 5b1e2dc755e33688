# HANG-110: a running majority waits for a member that is down (open)

**Found by.** Fault tests, as three known issues. An independent test of the replicated core reproduced them.

**How it shows.** Two of three replicas run, and wait for the third in two cases. Five replicas have the same two.

1. C was removed, B fails, and C returns.
2. C is down but still a member, and another replica restarts.

**Why it stays.** Each wait is needed so that one rolled-back disk loses no write. A restarted replica cannot tell such a disk from
an intact one. Both attempts below were made in `tests/cluster/rebuild_model.py`, on the production rules.

| Attempt | Shortest counterexample of the exhaustive search |
| --- | --- |
| Any majority rebuilds (case 2) | A and C release an entry. A's disk is rolled back, and C is down. A and B rebuild without the entry. 516 states. |
| The removed C stands in for B, beside a verified A (case 1) | A and C rebuild, and release an entry. A's disk is rolled back, C is unreachable and B returns. A and B are the members of the newest entry that they have, and rebuild without the new one. 207,473 states. |

No other rule can separate the second history from one in which C was lost for good and A and B lost power: both disks hold the same bytes.
There the two must restart unaided. So case 1 can be fixed only by giving that up, which makes every restart beside a lost replica wait.

| Further option | Why not |
| --- | --- |
| Keep a supervisor's confirmations in `/dev/shm`, so that a restarted process stays verified | It ends case 2 only if no machine or container restarts. A directory that runs elsewhere and then returns as a snapshot would count as verified, which is a new way to lose a write. Not built. |
| Remove a silent replica sooner, or later | Sooner shortens the window of case 2 and widens that of case 1. |

**What is shorter now.** Case 1 began whenever the leader alone lost a follower, or the follower was distant or restarted with a link down, and
lasted as long as that did. Now it needs a replica that no peer reaches, and ends with that replica's first acknowledgement.
Case 2 lasts from a replica's failure until its removal: 2 s after the next version, and at most 15 s.

**Tests.** `test_running_majority_continues_without_a_member` is expected to fail. It injects the three faults without waiting for any
membership, which the other fault tests do (TEST-6), and checks that the return of one member ends the wait.
`test_search_fails_if_a_removed_replica_stands_in_for_an_absent_member` and `test_search_fails_without_a_rule[is_group_covered-3]` keep the counterexamples.

## A successor that shows the head

**Found by.** A run of the test suite. `test_enrollment_by_request_and_replacement_of_a_replica` killed replica-2 as soon as `status` showed
version 1 on the successor of replica-1, and no leader was reachable afterwards.

**Cause.** Case 1. A worker shows the leader's head before its core has stored the chain and the two entries that give it a vote.

| Attempt to reproduce it on real processes | Result |
| --- | --- |
| Kill within milliseconds of the head's appearance, three clusters on three cores | 3 of 3 continued |
| Refuse the successor's join for 15 s | Continued. The head appeared only after the join. |
| Each fsync takes 0.3 s on the successor, or 0.15 s or 0.5 s on every replica | 3 of 3 continued, but each report had a warning |
| Each fsync takes 1 s on the successor | The same error. All three disks named replica-2 and replica-3 as the only voters. |

The log of the failed run was cut off before the replacement, so a slow disk is the reproduced trigger, not a proven one.
The code that changes the members, joins and rebuilds is the same as at 3a48a5dd, before the speed work.

**Why the system stays.** That the successor holds the head does not help. The second counterexample above needs only that the absent member's
disk does not name the successor.

**`status` did not mislead.** In the stalled run it warned that replica-1 "has not caught up, so it cannot stand in for another replica", and the manual
says to wait for no warning. The test was wrong, and now waits for exactly that. The manual now says that the version is no sign of readiness.

**Tests.** `tests/deterministic/supervised/test_successor_status.py` cuts the leader's power at the first report without a warning, which must pass, and at
the first that shows the head, which is expected to fail.

**The same race in other tests.** The ledger also removes a replica whose core starts 10 s late, or misses the first version. Tests that lose a replica for good and
then need a quorum now call `wait_for_all_votes` first. `assert_all_are_voters` compared the members, which name a replica one entry before it votes, and now compares
the voters. `wait_until_removed` also waits for the witnesses' votes, because its version can remove a late one of five.
