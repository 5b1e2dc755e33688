# Judging nodes by probes, or by what they commit

## Problem

The probes need rules that excuse them under load, and each new fault had needed a new rule. A design review proposed two outcomes instead: a leader that
cannot replicate and commit resigns, and a node whose uploads do not commit redirects its sites. Besides, faults added up to 27 s to a round, and the probes ran all day.

## The two designs

Commit 48b4982d judges by outcomes, in 130 fewer lines. A commit, a checkpoint's copy or a table's load that outlasts a timeout gives a verdict at once, and
the probes decide only a node's return. The table has the median and the maximum of the seconds added with three replicas, over six seeds of
`tests.deterministic.added_time`. All columns include the changes below, except the last three.

| Fault | Probes | Outcomes, 5 s | Outcomes, 1.5 s |
| --- | --- | --- | --- |
| Throttled leader | 11.9, 19.1 | 8.7, 11.3 | 4.8, 5.1 |
| Throttled follower | 9.8, 15.5 | 9.4, 18.2 | 9.4, 18.2 |
| Leader's slow disk | 7.4, 16.4 | 10.7, 18.3 | 1.9, 7.3 |
| Leader's stalled disk | 7.4, 16.3 | 13.2, 22.1 | 2.0, 13.3 |
| Follower's stalled disk | 6.7, 8.4 | 59.9, 87.0 | 59.9, 87.0 |
| Leader's slow CPU | 4.5, 9.6 | 2.6, 60.2 | 2.6, 4.9 |
| Follower's slow CPU | 1.5, 7.9 | 1.1, 25.8 | 1.1, 3.7 |
| Overloads with a false verdict | 0 of 6 severe ones | 3 of 3 mild ones | 3 of 3 mild ones |
| Faults while idle | Disks within 70 s, links before the next attempt | By construction, only in an attempt | The same |

Outcomes are faster for a leader's faults, but **every replica got a verdict in every overload**, with either timeout: a saturated node commits late too, and
only a comparison with its peers tells the two apart. An earlier build with 5 s also failed 4 of 4 severe overloads. A follower's stalled disk stops its uploads before
any checkpoint begins; one more timeout would fix that, but not the overloads.

**The probes stay.** Letting a late commit skip the confirmation was not built: the traces of severe overloads have suspicions of a few seconds while commits are late.

## What the outcomes' design contributed

A verdict saves time only during an attempt, so the probes now follow the attempts (`coordinator/probe_schedule.py`). An idle core probes 30 times less often, sends no pings
to its paths, and keeps its report unchanged. A simulated day of three replicas sends under 0.15 GB, with 8 kB for each connection. Old results of the peers would make any
common slowness look like one node's fault, so a new suspicion makes all replicas probe.

## Where the added time went

Detection takes 7 to 12 s. Most of the rest was the wait for a killed site, which got a whole failover of 17 s because it died near one. Every change moves all
later timings of a seed, so the gains are those of the traced runs.

| Change | Gain |
| --- | --- |
| A reset from the site's end, on a healthy node, gets the usual 6 s, even after a takeover | 11 s |
| A site that has left a failing node by itself gets only the time to connect, 8.5 s | 8.5 s |
| So does an unseen site, once every node has reported after a handover from a degraded leader | 8.5 s |
| A late report of a session that the site had replaced starts no failover | 11 s |
| A worker reports the start and the end of its load at once. Its rates were up to 16 s old if it had not learned of the attempt. | Up to 8 s |
| A node that alone has lost the leader keeps its sites for 3.5 instead of 7.5 s | Up to 4 s |
| A degraded node resets its sessions after 0.5 instead of up to 3 s, and a site hedges its reconnection after 1 instead of 3 s | Up to 4.5 s |
| A silent process counts as missing after 2.5 instead of 5 s | 2.5 s, calculated |
| A takeover does not count toward the attempt's age, of which a killed site gets a quarter | Up to 4 s, calculated |
| A lease starts when the site's newest session ended, not when a slow node reports an older one | 3 s |
| Departures reach the other replicas within 50 instead of 500 ms, for a successor | 17 s |

## What failed

- *Any lost link extends the failover,* because a moving site may have reached that node. A throttled node's links break again and again, which held two rounds
  until their deadlines. Only a link with sites counts now, and only once.
- *A shorter confirmation in long rounds* was rejected on paper. Rates reach the judges up to 4 s after a load begins, so a saturated node would get its verdict before its excuse.
- *Ignoring old rates* was rejected for the same reason: the reports of a saturated node are as late as those of a throttled one.

## The remaining 26 s

With a throttled leader, one of 23 seeds of `added_time` adds more than 20 s: seed 20 adds 26.1 s, and the median is 10.2 s. Its trace has 10.2 s of detection and then a whole
failover of 17 s, in which the new leader waits for two killed sites. It has never seen them, and the throttled node cannot report its sessions, so the wait is not shortened
to 8.5 s. A live site that has yet to leave that node looks the same, and cutting it off would cost more than the 6 s. The wait stays.
