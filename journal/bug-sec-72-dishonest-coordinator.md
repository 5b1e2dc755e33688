# SEC-72: what a dishonest coordinator can do to budgets and revocations (open)

**Found by** reviews of the protocol, by models. One of five parts is fixed.

| Part | State |
| --- | --- |
| It spends a budget with 24 attempts of one task. | Fixed. A site makes at most two private uploads for a task, which is all that an honest leader requests. |
| It spends a budget with rounds that it aborts. | Open. A site could stop after two uploads on one base, but the coordinator can publish any model and continue from that. It can also stop training outright. |
| A timeout or a response time shows one bit, without a charge. | Open. Noise in place of a timeout leaves the response time, and turns every slow site into silent zeros. Hiding both needs every answer to wait for its deadline, so each private round and task would last its whole timeout. A charge does not help, because no finite epsilon covers an exact bit. |
| It withholds a stricter policy. | Open. Sites reach the authority only through the coordinator. Only policies that expire would bound this, and they need an authority that is always online. |
| After a restore of the authority, it hides the sites' reports, so a lost roster outranks a new revocation. | Open, for the same reason: only the sites know the lost serial number, and the coordinator can withhold the revocation itself from them too. |

The open parts were analyzed, and none was built. The [threat model](../docs/threat-model.md#with-a-dishonest-coordinator) states them.

A site's restart does not reset its limit of two uploads, although only its memory counts them: it stores its claim of the task before the function runs, and a later process refuses that task (`test_restart_gives_the_coordinator_no_further_upload`).
Since [LOSS-95](bug-loss-95-failover-restarts-task.md), an honest failover costs no second upload.

For tasks alone, hiding the time needs each call to last its whole budget, and a late function to count as zeros. With the default timeout, a private sum would take at least 150 s instead of about 2 s, and the same crafted model would still read its bit in every round.
A charge before the function runs would bound the number of such reads, but a task that fails for lack of sites would then cost budget. Neither was built.

**Tests.** `test_coordinator_gets_at_most_two_uploads_for_one_task` in `tests/site/test_task_privacy_budget.py`. Its
`test_coordinator_cannot_tell_a_timeout_from_a_result` is an expected failure.
