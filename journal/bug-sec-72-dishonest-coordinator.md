# SEC-72: what a dishonest coordinator can do to budgets and revocations (open)

**Found by** reviews of the protocol, by models. One of five parts is fixed, and most of another.

| Part | State |
| --- | --- |
| It spends a budget with 24 attempts of one task. | Fixed. A site makes at most two private uploads for a task, which is all that an honest leader requests. |
| It spends a budget with rounds that it aborts. | Open. A site could stop after two uploads on one base, but the coordinator can publish any model and continue from that. It can also stop training outright. |
| A timeout or a response time shows one bit, without a charge. | Open. Noise in place of a timeout leaves the response time, and turns every slow site into silent zeros. Hiding both needs every answer to wait for its deadline, so each private round and task would last its whole timeout. A charge does not help, because no finite epsilon covers an exact bit. |
| It withholds a stricter policy. | Open. Sites reach the authority only through the coordinator. Only policies that expire would bound this, and they need an authority that is always online. |
| After a restore of the authority, it hides the sites' reports, so a lost roster outranks a new revocation. | Fixed at a site that has accepted the revocation, unless the backup predates a recovery; see below. The coordinator can still withhold the revocation itself. |

The [threat model](../docs/threat-model.md#with-a-dishonest-coordinator) states the open parts.

A site's restart does not reset its limit of two uploads, although only its memory counts them: it stores its claim of the task before the function runs, and a later process refuses that task (`test_restart_gives_the_coordinator_no_further_upload`).
Since [LOSS-95](bug-loss-95-failover-restarts-task.md), an honest failover costs no second upload.

For tasks alone, hiding the time needs each call to last its whole budget, and a late function to count as zeros. With the default timeout, a private sum would take at least 150 s instead of about 2 s, and the same crafted model would still read its bit in every round.
A charge before the function runs would bound the number of such reads, but a task that fails for lack of sites would then cost budget. Neither was built.

**Tests.** `test_coordinator_gets_at_most_two_uploads_for_one_task` in `tests/site/test_task_privacy_budget.py`. Its
`test_coordinator_cannot_tell_a_timeout_from_a_result` is an expected failure.

## A lost roster that undoes a revocation

**Cause.** A site compared only serial numbers, and the restored authority signs its revocation with a lower one than a lost roster has.

**Fix.** Within an incarnation, a site refuses a roster if that and its stored one revoke and then enroll the same key (`site/rounds/revoked_keys.py`). Each job also respects the revocations in the earlier rosters of the others.
An honest cluster sends such a pair only after a return to an earlier release ([HANG-153](bug-hang-153-lost-roster-after-a-return.md)), because `sync` refuses a fork. The check has both directions: otherwise the coordinator could have the lost roster stored first, and the revocation would be used but never stored.

**On real processes,** a single replica and its authority were switched between two copies. Roster 1 of one copy revoked site-4, and roster 2 of the other still enrolled it. Before the fix, version 1 counted site-4.
With it, the other three sites refused roster 2 and named site-4, and trained again once the revocation was repeated.

**Cost.** If the cluster and the authority both lose a revocation without a new incarnation, as in a snapshot of both machines, sites that have seen it refuse to train until it is repeated.

**Open.** A backup from before a recovery lets the lost roster have a later incarnation. To a site, that is the roster after an honest restore of both the cluster and the authority, which may lack a revocation too.
Refusing it would stop training after that documented restore. A site also remembers only its stored roster, so a lost one that lacks the site altogether replaces that memory.

**Tests.** `tests/site/test_undone_revocations.py`, and `test_lost_roster_with_a_higher_serial_undoes_no_revocation`.

## A built attempt: noise in place of a timeout

A private task's timeout was treated like any other failure of its function, so the site contributed only noise. The expected failure passed. A function that took 1 s on one of two inputs then ran in eight tasks:
the site answered after 0.02 to 0.04 s or after 1.02 to 1.05 s, so all eight bits were readable, and nothing was charged. The change hides no bit, and makes a slow site count as zeros without a note. It was discarded.
