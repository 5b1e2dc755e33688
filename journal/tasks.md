# Tasks: secure sums without a version

## Problem

Nothing could be measured without publishing a version. A task's inputs hardly change, so the retry rule, which assumes one round's updates, does not protect them.
A task must survive a failover, and must not delay a round.

## Where a task runs

Only the last option was built. The others were rejected on reading the code, without measurements.

| Option | Verdict |
| --- | --- |
| A job without versions, on the rounds' state machine and ingest | A node adds each upload to its running sum at once, but a group counts only when its last site has uploaded. Every phase would also commit, and wake every session of the job. |
| The packed shares of the small sums | A member receives the shares of every site. The limbs' sums also disclose more than the total, such as how many sites had a negative value. |
| HTTP long polls, forwarded to the leader | One TLS connection to the leader's core for each site |
| **A session for each task, relayed over one link for each worker** | Chosen. A large frame never precedes a heartbeat or a round's request. |

Keys, shares, the committee, the certificate, the restoration of secrets and the wide masks are those of a round. `SampleContext` and `MaskingSite` were split from `RunContext` and `Participant` for that.

## Attempts are not stored

[LOSS-95](bug-loss-95-failover-restarts-task.md) has since replaced this decision by checkpoints.

With fixed groups, a second sum is as safe as the first. So a new leader starts a new attempt, and a task needs no table, checkpoint or phase in the ledger: it commits its request and its outcome.
The cost is that a site which has left since its upload is omitted after a failover, with its group. No site is told that its upload is committed, so no promise is broken.
A result is split into ledger records of 256 KiB, so backups, scrubbing and recovery needed no change. As a blob, it would have needed a case in each.

## Groups

A pure function of the roster's order was the first idea. It must close a group at its third organization, because later sites may not change it, so 4 sites would leave one out for ever, and 8 would leave two.
The roster therefore lists the groups, and they are formed at the first task, when the leftovers can still join new groups. Each site stores its own group, because a restored authority could otherwise form other ones.

The leader chooses the sample, and could put one honest group beside two colluding ones. So `max_colluding_sites` is signed as a count, and sets the least sample size.
Groups of three are the default, because a group is complete with the probability p^size: 73% of the sites are counted if 10% are absent, and 59% with groups of five.

## What the tests and a review found

| Failure | Fix | Test |
| --- | --- | --- |
| After the leader lost its power, its idle sites noticed too late, and a third of the sites were omitted. | While a task is open, every site reports as often as a sampled one. | `test_idle_sites_leave_a_silent_node_in_time_despite_long_rounds` |
| A site answered requests in order, so a new leader did not hear of it while its function ran. This was found by reading. | The invitation is answered at once. | `test_function_that_outlasts_a_failover_is_still_counted` |
| Groups took every k-th site. Nine adjacent sites that ran no task then broke all seven groups of 21 sites. | Groups are formed of neighbors, and those nine break three. | `test_sites_that_enrolled_together_share_their_groups` |
| A late replacement group had no time left, so every spare group timed out in turn. With 600 of 2,400 sites and 3% to 5% hung for 300 s, the attempt opened after 1,590 to 7,638 s of virtual time. | Groups are replaced only during the first timeout, unless too few remain. It opens after 306 s, with 510 to 558 sites. | `test_timeouts_do_not_make_every_spare_group_run_its_function` |
| A site that a regrouping had excluded joined the next new group, and broke it. | It gets a group of its own. | `test_regrouping_only_adds_to_intact_groups_and_wastes_no_room` |

`ComputeRequest` first carried a deadline. A lying coordinator could then have left only one site time for its data, so the site now takes the signed timeout.

## Measurements

`benchmarks/task_scale.py`, three replicas, one run each. Every sum was exact, and no round aborted. All sites ran in one to six processes on a machine with 32 cores and a load of 45 to 200,
so the times are upper bounds that mostly show the sites' CPU. The rounds are those of nine other sites, back to back.

| Sites | Values | Leader's budget | Load | Task | Median round before, during | Longest round before, during |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 100 | 40 MB/s | 110 | 2.3 s | | |
| 132 | 100 | 100 MB/s | 45 | 2.6 s | | |
| 2,382 | 100 | 100 MB/s | 45 | 69 s | 0.9 s, 1.0 s | 1.5 s, 3.8 s |
| 2,400 | 100 | 40 MB/s | 190 | 188 s | 1.0 s, 2.0 s | 1.5 s, 4.7 s |
| 282 | 100,000 | 100 MB/s | 88 | 64 s | 0.8 s, 1.6 s | 1.4 s, 3.1 s |
| 282 | 100,000 | 40 MB/s | 76 | 65 s | 0.8 s, 1.0 s | 0.9 s, 3.0 s |

These runs cannot separate the task's effect on the nodes from the competition for cores, so they do not show that a round is undisturbed. The leader's core spent roughly 7 ms for each MB under that load,
which is why its budget went from 100 to 40 MB/s. At that rate, 100,000 values from 2,400 sites take at least 290 s; that case was not run.

In virtual time, four sites with uplinks of 4 Mbps sent 100,000 values beside rounds of 29.0 to 29.3 s. One round took 38.6 s if the uploads shared the link, and the task 21 s.
When each part waits for the round's upload, the rounds took 29.5 and 30.1 s, and the task 120 s. The remainder is the one part in flight.

In memory, with 60 of 600 sites vanishing at their upload, the first attempt counted 441.
