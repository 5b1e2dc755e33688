# Independent check of the promises

## Problem

The product's own fault tests run on one machine and share the implementation's assumptions. `kill -9` keeps the page
cache, so they cannot show a missing fsync, and loopback has no congestion. This check was written from the
design documents, the manual and `secagg --help`, without reading the source or the tests.
[benchmarks/promise_check](../benchmarks/promise_check/README.md) lists each promise and its check.

## Design

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| How to know the right average | Updates and sample counts are functions of site and base version, so a reader recomputes the float64 average | Storing the updates takes 144 MB a round |
| How to see one miscounted site | A float64 tensor in which each site changes only its own element | In a dense tensor, a site with 2,000 of 3,000,000 records moves the mean by little more than the tolerance |
| How to observe P3 | One survivor set for each run in all audit logs | Capturing shares needs the private wire format. So P3 is inferred, not observed |
| How to trust the checker | Violations planted in a copy of the real records | A synthetic record would not notice that a log format changed |

The last choice paid off: the first run had no site logs at level INFO, and the plant showed that
`check_committed_uploads` passed with no data. All 18 plants were detected in the other runs.

## Setup

Nine virtual machines: five for replicas and three for sites (4 cores each), and one for readers (8 cores,
saturated, so observation times lag). A 3-replica and a 5-replica federation ran side by side and received the
same faults. Each had 18 sites, 2M parameters, 2,000 to 1,000,000 records a site, `min_survivors=10`,
`round_seconds=40` and back-to-back rounds. Twelve site processes shared each 200 Mbit/s link. Three sites of each
federation were killed every 25 s on average. Power loss dropped unsynced writes. The network was tunnelled and the
processors may differ, so the times are indicative.

## Results

| Run | Commit | Faults | Versions (3; 5 replicas) |
| --- | --- | --- | --- |
| 1 | 6f89264 | One replica at a time: power loss, five kinds of full, one-way and partial partition, one cut link, pause, full disk | 88; 83 |
| 2 | 167df78 | Power loss of two replicas, all replicas, a site machine, and everything; a three-way partition; 3% packet loss; replica and site clocks stepped by 5 minutes to 3 hours in both directions | 62; 75 |
| 3 | 9f945e6 | Partitions (the leader's too), full disks, a destroyed machine replaced with an empty disk, then power loss and a pause of the other replicas | 41; 48 |

No run violated P1 to P5. No abort was caused by a minority fault, no committed upload was lost (runs 2 and 3),
and training always resumed without an operator. Run 3 passed every check.

- The longest round during a minority fault was 34 s in run 1 (full disk, apart from finding 1) and 22 s in run 3.
- Power loss of all replicas for 8 s made one round take 20 s, with no abort. Losses of the majority for 45 and
  50 s ended in `deadline_passed`, as documented.
- The replaced replicas served within 2 s of their start. `model verify` through them passed with another replica down.
- The largest error was 9.2e-5 M. 76 of 792 changed tensors exceeded 1e-5 M, the floor without narrowing, although
  most rounds took about a quarter of `round_seconds` or less. The check applies only the 1e-4 floor, because it does not
  know which rounds were narrowed.

## Findings

| | Symptom | Change | Seen in run 3 |
| --- | --- | --- | --- |
| 1 | The total sample count fell to 0.455 of the previous round's. The attempt aborted after the reveal with `update_scale_changed`, and the retry rule then aborted four more, because sites were restarting. | af06980 | No, but the round with those counts is not known to have recurred |
| 2 | 13 of the 308 versions of runs 1 and 2 lacked a running site, two of them with no fault active. The usual reason was `disconnected`, 5 to 12 s into a 34 s upload window. | 9fb7830 | No, in 89 versions; run 3 had no packet loss |
| 3 | `Site.run` raised `AttributeError` twice, when a late confirm or reveal request overlapped the next attempt. | f167a62 | No |
| 4 | Power loss removed up to two minutes of each site's audit log, and left NUL bytes that made the next line unreadable. | f66370d, 34e0287 | The changes came after run 3; see run 4 |

Finding 1 has a remaining consequence: when every site is sampled, any abort after the reveal blocks training
until the same survivors return or the operator runs `secagg retry allow`.

## Run 4: aggregators, partial samples and slow links

Commit d982b59, seeds 43 and 45, thirteen machines. The setup above gained a second reader machine and one aggregator
for each federation. The 3-replica federation sampled 14 of 20 sites (`min_survivors=8`), two of them on links of 6 and
12 Mbit/s with 60 ms of added delay. A full-width upload was 8 MB.

The 19 faults were 3% packet loss on the replicas and then on the sites; partitions of a replica (the leaders too), of the
aggregator, one-way and three-way; power loss of a replica, a majority, the aggregator, site machines, and all nodes
with the fast sites; clock steps from -2 h to +2 h; and the destruction of the aggregator.

| | 3 replicas | 5 replicas |
| --- | --- | --- |
| Versions, all compared with the float64 average | 49 | 129 |
| Committed uploads | 668 | 2,240 |
| Uploads that the aggregator received | 138 | 481 |
| Aborts, each after a loss of the majority or of most sites | 3 | 3 |
| Longest round during a minority fault | 20 s | 9 s |
| Planted violations detected | 20 of 20 | 20 of 20 |

P1 to P6 held. `check_live_sites_counted` failed for finding 5, and `check_audit_coverage` for finding 6.
Finding 2 did not recur on the 200 Mbit/s links in 105 s of packet loss.

| | Symptom, open at d982b59 |
| --- | --- |
| 5 | The 6 Mbit/s site was left out as `disconnected` in 2 of the 20 rounds that sampled it before the site faults, 5 and 12 s into a 34 s window: once under packet loss, once during a partition of another replica. It opened 17 control connections in that time, against 3 for the 12 Mbit/s site. Its own transfers probably delay control messages beyond the silence timeout, which is 2 s at `round_seconds=40`. |
| 6 | Finding 4 is mostly fixed: each committed upload kept its `keys` and `upload` lines. Power loss still left 41 lines of only NUL bytes, and removed every `confirm` and `reveal` line of a version published 2 s earlier, so P3 is unobserved for that version. The threat model allows the loss of these lines; the check does not. |
| 7 | After a power loss of all nodes, a slow site's resumed upload failed its digest. The site stopped with 9 s left for a 5.5 s upload, and was listed as `training_failed`. The staged file had probably lost unsynced bytes. |
| 8 | A killed and restarted site rejected one delta for its digest, with no node fault. It was counted in the next round. The cause is unknown. |

Findings 6 to 8 were changed afterwards. Each has a test that fails without the change; run 5 repeated their faults.

| | Cause | Change |
| --- | --- | --- |
| 6 | Only `upload` lines were fsynced, and a torn line stayed in the file | Each line costs one fsync, in a thread, before its release. A torn last line is removed |
| 7 | After the rejection the site still claimed its sent bytes, so the node could recover a damaged mirror again | It claims none |
| 8 | The model rebuilt from a delta was written to the delta's partial file before its rename. A kill in between left a "delta" that failed its digest. This explains the symptom; the site's files were not kept | It is written to the model's partial file. A download from before a restart that fails its digest is repeated without an error |

A preceding run on four cores of one machine (a78cda2, 7 of 9 sites, `SIGKILL` of the aggregator, each replica and a
majority) passed every check for 20 versions. Its reader fell behind, so the last comparisons were made after a restart.

## Run 5: after the changes for findings 6 to 8

Commit e1be6aa, seeds 83 and 85, the setup of run 4. Later commits are not covered. The 35 faults were full, one-way and
three-way partitions; power loss of each replica, a majority, the aggregator, site machines, and ten times all nodes; a replica
that returned with an old disk and one with an empty disk; full disks on a replica, the aggregator and a site machine; 3% packet
loss; a replica limited to 50 Mbit/s with 150 ms of delay; clock steps from -2.25 h to +3.75 h; and the destruction of the aggregator.

| | 3 replicas | 5 replicas |
| --- | --- | --- |
| Checks passed | 14 of 14 | 14 of 14 |
| Planted violations detected | 20 of 20 | 20 of 20 |
| Versions, all compared with the float64 average | 75 | 196 |
| Largest error | 9.9e-5 M | 8.9e-5 M |
| Committed uploads | 1,084 | 3,415 |
| Aborts after a loss of the majority or of most sites | 4 | 4 |
| Longest round during a minority fault | 28 s | 28 s |

One more attempt, on 3 replicas, aborted with `update_scale_changed`, as documented: its committed uploads held 0.09 of the
previous round's sample count. The retry published 10 s later.

| Finding | Recurred | Exposure |
| --- | --- | --- |
| 5 | No | 33 rounds sampled the 6 Mbit/s site with at most a minority fault |
| 6 | No | Five power losses of site machines and one full disk left no unreadable or missing audit line |
| 7 | No | Ten power losses of all nodes. No upload failed its digest, so the changed path may not have run |
| 8 | No | 276 site kills. Run 4 saw it only once, so this is weak evidence |

The soak and the fault matrix ran once on the same commit, on separate 8-core machines. **Both had failures**, but no
violation reported by the simulator's checker.

| Command | Result |
| --- | --- |
| `benchmarks.soak --seed 5`, on tmpfs | Failed: Python RSS grew by 11.8 MiB against a limit of 10 (254, 260, 266 and 272 MiB by quarter). 1,000 versions in 1,000 attempts, 118 faults, 809 s |
| `benchmarks.soak --seed 11`, on tmpfs | Passed (252, 260, 258 and 257 MiB). 1,000 versions in 1,000 attempts, 125 faults, 798 s |
| `benchmarks.fault_matrix --seed 8 --jobs 4`, split over six machines | 489 of 492 cases passed |

The three failed cases have five replicas and `round_seconds=8`. The load of their machines was not recorded.

| Case `minority_5x8s-partition-` | Failure |
| --- | --- |
| `follower-upload` | Two live sites missed the upload deadline. The upload phase, which contained the partition, lasted 3.4 s |
| `leader-keys` | Three live sites missed it. The keys phase took 2.9 s with the failover, and the upload phase closed after 1.7 s |
| `follower-reveal` | Attempt 1 aborted before the fault, with one survivor. Calibration took 5.0 s, against 1.4 and 2.5 s in the other two cases, which suggests CPU overload |

## Run 6: after the change to the upload phase

Commit 059bab3, seeds 93 and 95, the setup of run 4. The 14 faults in 380 s were full, one-way and three-way partitions; a
partition of the aggregator; power loss of single replicas, the aggregator, all nodes and a site machine; 3% packet loss; a
replica limited to 50 Mbit/s with 150 ms of delay; and clock steps of -2 h and +3 h.

Both federations passed 14 of 14 checks and detected 20 of 20 plants, with 29 versions on 3 replicas and 63 on 5. The longest
rounds during a minority fault were 19 and 14 s. The 44 s three-way partition aborted one attempt in each. On 5 replicas that
abort was in the reveal phase, so the retry rule also aborted the next attempt; the one after it published 5 s later.

`benchmarks.fault_matrix --seed 8 --jobs 4` ran once, split over six 8-core machines: **489 of 492 cases passed**, including
the three that failed in run 5. The simulator's checker reported no violation. The machines were overloaded: their median
one-minute load averages were 13 to 18, and the maxima 23 to 34.

| Failed case | Load average | Failure | Later change |
| --- | --- | --- | --- |
| `minority_5x8s-partition-leader-upload` | 17 to 18 | Two live sites missed the upload deadline of attempt 1, before the fault. Calibration took 4.1 s of the 8 s round, which suggests CPU overload | None |
| `long_outage_3-partition-majority-publish` | 11 to 14 | The partition began 0.07 s after attempt 2 published. It aborted attempt 3, which the case did not exempt | 5a0194d, to the test |
| `long_outage_5-pause-all-upload` | 20 to 23 | Just after the expected abort, two replicas logged `Future exception was never retrieved`: a `FileNotFoundError` from renaming a temporary blob | f62f232 |

This run does not cover those two changes.

## Run 7: a sparse graph and repeated power losses

Commit 12fe91a, seeds 173 and 175, thirteen machines. The 3-replica federation was that of run 4. The 5-replica one sampled
40 of 44 sites (`min_survivors=28`, 1M parameters), which gives 26 neighbors a site and a committee of 32. Its sites shared
two 200 Mbit/s links. Site machines were over 75% idle on average, and the reader machines at most 80% busy when sampled.

The 40 faults in 1,100 s:

- Power loss of a minority 11 times, a majority 6 times, the aggregator twice, and 10 times all nodes with all sites but one.
  Three came 2 to 4 s after a restart, and four while the replicas' disks were limited to 1,000 operations a second.
- After five of these, a replica returned with an empty disk, a copy of an old one, or old files beside the original `anchor`.
  Two returned while no quorum ran. Each rejoined as a learner; no intact disk was rejected.
- Full, one-way and three-way partitions, the leaders' and the aggregator's included; pauses; and 3% packet loss.

Two short runs had 3 replicas. One used four cores of one machine (seed 177, 7 of 9 sites), with `SIGKILL` and `SIGSTOP` of each
node and of a majority, and `SIGKILL` of all nodes. The other used five machines and the later commit b26222b (seed 179, 10 of 12
sites), with ten power losses of one, two or all replicas while the sites kept running.

| | 3 replicas | 5 replicas | One machine | b26222b |
| --- | --- | --- | --- | --- |
| Checks passed, of 14 | 14 | 14 | 14 | 14 |
| Planted violations detected, of 20 | 20 | 20 | 20 | 20 |
| Versions compared with the float64 average | 65 | 98 | 55 | 32 |
| Committed uploads | 940 | 4,127 | 377 | 315 |
| Aborts, each after a loss of most sites or the 43 s three-way partition | 9 | 8 | 0 | 0 |
| Longest round during a minority fault | 35 s | 22 s | 15 s | 8 s |

The largest error was 9.8e-5 M. On the sparse graph, 51 versions lacked at least one sampled site. No log held a traceback.
No check covers the following findings, which came from the logs and the recorded errors.

| | Symptom, open at 12fe91a |
| --- | --- |
| 9 | After a pause of the leader, one live site's 8 MB upload arrived 30 s into the upload phase. The nine other uploads on its 200 Mbit/s link took under 4 s. It was committed 1.3 s after `upload_deadline`, within the reserve for a failover, so the round took 35 of its 40 s. The site logged no reconnection. Its next trainer's deadline was about 25 s earlier than usual, which suggests one slow transfer rather than a wait in the queue. Seen once; the cause is unknown and may be the tunnelled network. |
| 10 | A replica that resumes after a pause can take the leadership from a healthy leader within a second, even if it was a follower. One logged `replica-2 leads in epoch 7` and claimed epoch 8 after 0.17 s. Each of the seven pauses of a minority of replicas ended in this extra failover. |
| 11 | With no site on a slow link of its own, 31 of the 98 versions on 5 replicas exceeded 1e-5 M plus one ulp. Most were near 9e-5 M, as with a coarse delta. One site had version 0 only after 7 s on its shared link, beyond the 6 s that selects a coarse delta, so this is probably the documented rule. `model list` and the logs do not say whether a version was narrowed, so the check cannot confirm it. |

## Run 8: leadership requires links to a majority

Commit 9dd17ef, seeds 211 and 213, the federations of run 7 on twelve smaller machines with 32 cores in all. Each replica machine
had 2 cores, and the 44 sites of the 5-replica federation shared 4 cores and one 400 Mbit/s link. The 17 faults in 454 s:

- Five pauses of a follower or the leader. By a mistake in the fault script, one paused both on 3 replicas; it is recorded as a
  majority fault.
- For each federation, a pause of the leader while all its other replicas lost power.
- Full, one-way (both directions) and three-way partitions, and 3% packet loss.
- Power loss of a minority (twice, once with a return on an empty disk), a majority, the aggregator, and all nodes with all sites.

| | 3 replicas | 5 replicas |
| --- | --- | --- |
| Checks passed, of 14 | 14 | 14 |
| Planted violations detected, of 20 | 20 | 20 |
| Versions compared with the float64 average | 30 | 42 |
| Committed uploads | 418 | 1,761 |
| Aborts, after the 43 s three-way partition or the power loss of all sites | 1 | 2 |
| Longest round during a minority fault | 31 s | 25 s |
| Minority pauses after which the resumed replica deposed the leader (finding 10) | 0 of 4 | 0 of 5 |

The pauses of the leader during a power loss aborted nothing. `check_live_sites_counted` exempts majority faults, so those
rounds were compared separately: a version lacked a site that the recorder never kills only after the sites' own power loss.

`benchmarks.fault_matrix --seed 21 --jobs 3` ran once, split over six 8-core machines: **492 of 492 cases passed**. The median
one-minute load averages were 6 to 10, lower than with `--jobs 4` in run 6, so this says nothing about that run's overload failure.

Finding 9 remains open. No upload stalled for 30 s, but in four rounds on 5 replicas, one upload arrived 18 to 23 s after
training, against a median of 3 to 5 s. Each was committed before the deadline and delayed its round by 10 to 14 s.

| Attempt | Seconds | Fault |
| --- | --- | --- |
| 3 | 17.7 | A partition began 9 s in. It did not cut off the replica that received the upload |
| 6 | 17.8 | Two pauses. The upload finished 0.6 s after the site reconnected |
| 10 | 23.1 | A pause of the leader, which ended 9 s before the upload arrived |
| 43 | 21.7 | None; the last one had ended 44 s earlier |

The logs of run 7 show similar single uploads of 14 to 20 s, so the symptom predates this commit. The cause is unknown. TCP
retransmission backoff on the shared, rate-limited link would fit, but no packets were captured.

## Run 9: faults during slow uploads, and the cause of finding 9

Commit 48a90e4, seeds 311 and 313, the federations of run 8 on twelve machines with 31 cores. The 13 faults in 575 s were
three pauses; five partitions (full, one-way, from peers only and three-way); `SIGKILL` of a replica; and four power losses: of a
replica that returned with an empty disk, a minority with the aggregator, all nodes, and all nodes with all sites. Two pauses and
two partitions hit the node that was receiving a 6 or 12 Mbit/s upload. Each of those uploads moved to another node and was
counted. In `ss` samples taken once a second, only killed sites left a closed socket with over 30 kB queued.

Those federations are too small for an upload backlog. A third one (seed 317, 3 replicas, `round_seconds=600`, no rate limit) had
100 sites and 8.4M parameters. Its faults, 25 to 29 s each, were a power loss, a replica's partition from its peers and a pause of the
leader. During each, a node held more than the backlog threshold of 32 complete uploads; the maximum was 43.

| | 3 replicas | 5 replicas | 100 sites |
| --- | --- | --- | --- |
| Checks passed, of 14 | **13** | 14 | 14 |
| Planted violations detected, of 20 | 20 | 20 | 20 |
| Versions compared with the float64 average | 38 | 58 | 11 |
| Committed uploads | 546 | 2,379 | 1,200 |
| Aborts, after the 43 s three-way partition or the power loss of all sites | 2 | 2 | 0 |
| Longest round during a minority fault | 26 s | 25 s | 26 s |

P1 to P6 held. **`check_live_sites_counted` failed once**, for finding 12. The run was not repeated.

**Finding 9 is BBR pacing in the site's kernel.** On the shared links, 20 of 2,843 uploads took 8 to 22 s and arrived over 5 s after
their round's median. From 1 s after that median, 168 of their 169 samples show queued data, `pacing_gain:1` and a constant pacing
rate of 1.6 to 8.4 Mbit/s, with no backoff and no receive-window limit. In the other sample, the site was leaving a paused node.
The six traces that were read in full began with 1 to 3 s of retransmissions. This fits BBR's detection of a policer, which `ss`
does not expose. The tunnel's MTU was 60,000 bytes. Controls, each with 40 concurrent 4 MB uploads on a 400 Mbit/s link:

| Sender | Congestion control | Segment bytes | Uploads | Over 8 s | Longest |
| --- | --- | --- | --- | --- | --- |
| Sites of the run above, without the 32 uploads that a power loss of all nodes delayed | BBR | 60,000 | 2,326 | 21 | 21.5 s |
| The same sites, no faults | CUBIC | 60,000 | 510 | 0 | 5.8 s |
| Plain sockets, no secagg | BBR | 60,000 | 400 | 5 | 17.2 s |
| Plain sockets | CUBIC | 60,000 | 840 | 0 | 4.6 s |
| Plain sockets | BBR | 1,460 | 920 | 0 | 3.5 s |

The last four rows ran once, for 100 s, on different machines. Run 8's guess of retransmission backoff does not explain these
outliers. Runs 7 and 8 have no socket logs, so their cause is inferred from the same symptom.

| | Symptom, open at 48a90e4 |
| --- | --- |
| 12 | BBR paced one 8 MB upload at 1.6 Mbit/s on a 200 Mbit/s link, starting 2 s before the pause of another replica. After 22 s and 4.5 MB, the site was cut off as `link_too_slow`, which follows the documented rule. A site does not replace a connection that is slow but progressing. Its next trainer's deadline was 2 s away instead of 28 s, as in run 7, although that upload took 4 s. |

## Run 10: replacing a slow upload connection

Commit 9fcb9f8, with run 9's first two federations, seeds, machine sizes, link rates, MTU and BBR. Its 13 faults and one more pause
took 768 s instead of 575 s, because each wait for a slow upload delayed the later faults. Two mistakes make the run **incomplete**:

- The site records of the 5-replica federation were lost before they were copied. Its readers' and replicas' records remain.
- Recording ended 10 s after the last restart, before a new version. Every reader listed all versions after that power loss
  of all nodes and sites, but renewed training was not observed.

| | 3 replicas | 5 replicas |
| --- | --- | --- |
| Checks passed, of 14 | 14 | No verdict |
| Planted violations detected, of 20 | 20 | 11; nine need site records |
| Versions compared with the float64 average | 51 | 81 |
| Committed uploads | 694 | Unknown |
| Aborts, after the 43 s three-way partition or the power loss of all sites | 2 | 1 |
| Longest round during a minority fault (run 9) | 20 s (26 s) | 12 s (25 s) |
| Upload phases over 8 s, outside majority faults (run 9) | 36 of 50 (30 of 38) | 4 of 81 (18 of 58) |
| Sites excluded as `link_too_slow` (run 9) | 0 (1) | 0 (0) |

On 3 replicas, P1 to P6 held and every live site was counted. On 5 replicas, the readers saw no violation of P1, P2, P4 or P5, and
`secagg status` reported exclusions only of sites that the recorder kills. P3 and P6 are unchecked there. `check_average` and
`check_audit_coverage` fail, solely for the missing training and audit records. The run was not repeated.

| Uploads on the shared 200 Mbit/s link, timed from the end of training | Completed | Over 8 s | Over 12 s | Longest | Cut off |
| --- | --- | --- | --- | --- | --- |
| Run 9 | 485 | 7 | 0 | 11.0 s | 1, after 22 s |
| Run 10, without six during majority faults | 625 | 14 | 2 | 14.0 s | 0 |

Sites on that link replaced 11 connections. Each had `pacing_gain:1` and a constant rate of 1.6 to 11.8 Mbit/s, so none was healthy,
and each upload then finished within 0.5 s. One had the 1.6 Mbit/s of finding 12, and took 10.8 s in all. Nine uploads over 8 s
finished before their timeout. None of the 70 uploads on the 6 and 12 Mbit/s links was replaced. On 5 replicas, the replicas' socket
logs show no connection that received at 0.8 to 10 Mbit/s for 8 s in a row, against 19 in run 9.

| | Symptom, open at 9fcb9f8 |
| --- | --- |
| 13 | BBR also paces downloads, and their connections are not replaced. With no fault, a replica sent 4 MB at a constant 1.5 Mbit/s on the 400 Mbit/s link. The site was counted, but the upload phase took 17.3 s, against a median of 5.8 s. |
| 14 | The replacement timeout derives from the previous upload's rate, which a shared link lowers. Three connections at 2.3 to 3.4 Mbit/s were therefore kept for 10 to 12 s. These were the three longest uploads on that link. |

Neither affects a result, though a longer download could cut off its site. Both appeared only with BBR and 60,000-byte segments. They stay open because a change could not be checked on such links again.
Forcing CUBIC on the sockets was rejected, since it would override an administrator's choice for lossy links, where BBR is the better one.

## Run 11: five replicas on one machine

Commit 9fcb9f8, seed 419, because run 10 has no verdict for 5 replicas. The federation sampled 40 of 44 sites as in run 7 (26 neighbors
a site), on 16 cores with loopback and tmpfs. It therefore covers no power loss, partition or slow upload connection.

The 22 faults in 456 s were `SIGKILL` or `SIGSTOP` of one or two replicas (15, of which 11 included the leader) and of a majority (4),
and `SIGKILL` of all replicas (3). In 14, the affected replicas held partial uploads. Twice the leader returned with an empty disk,
once after all replicas were killed. It rejoined as a learner and served within 5 s.

**14 of 14 checks passed and 20 of 20 plants were detected**, with 312 versions and 12,423 committed uploads. The largest error was
1.0e-5 M. The median round took 0.9 s, too fast for one comparing reader, so three more were added during the run; together they
compared every version. The longest round during a minority fault took 6 s. Only the 45 s pause of a majority aborted an attempt.
Training resumed 8 s after the last restart and published 28 versions in 32 s.

## Run 12: replacing a slow download connection

Commit 4ee9301; later commits are not covered. Three federations ran in turn on 18 cores of one machine, with tmpfs and BBR. Each node
had its own network namespace and a 1 Gbit/s link. Four sites had links of 6, 12, 60 and 60 Mbit/s, and the others shared two of
200 Mbit/s, all limited in both directions. There was no power loss, added delay or clock step, and no model exceeded 8 MB, so the
run does not reproduce the leader's stall with 200M parameters.

The first two federations each had 19 faults: `SIGKILL`, `SIGSTOP` and full, one-way and peers-only partitions of a minority (13, once
with a return on an empty disk); `SIGKILL` and `SIGSTOP` of a majority; a 43 s three-way partition; a partition of all nodes from all
clients; and `SIGKILL` of most sites and of all nodes. Judged by the phase and the sockets' send queues, seven began during a download,
five during a checkpoint and six during a publication. Twice, a 60 Mbit/s link fell to 5 Mbit/s (3 on 5 replicas) for 45 s.

They showed only one download replaced after its timeout, so a third federation was added. Its 60 Mbit/s downlinks fell to
2 Mbit/s ten times, and eight times the serving replica was then killed, paused or partitioned.

| | 3 replicas, 1 aggregator | 5 replicas | 5 replicas, slow downloads |
| --- | --- | --- | --- |
| Seed; MTU | 525; 1,500 | 523; 60,000 | 527; 1,500 |
| Sampled sites; parameters | 14 of 20; 2M | 40 of 44; 1.2M | 12 of 12; 2M |
| Duration of the faults | 434 s | 375 s | 277 s |
| Checks passed, of 14 | 14 | 14 | 14 |
| Planted violations detected, of 20 | 20 | 20 | 20 |
| Versions, all compared with the float64 average | 27 | 30 | 23 |
| Versions after the last fault | 5 | 5 | 4 |
| Committed uploads | 381 | 1,232 | 265 |
| Aborts, after the three-way partition or a loss of most sites | 3 | 3 | 0 |
| Longest round during a minority fault | 27 s | 24 s | 20 s |

P1 to P6 held, every live site was counted, and `model verify` passed. The largest error was 9.6e-5 M. Finding 13's pacing was not
observed, so the replacement was exercised only on links that really were slow.

A first run on 3 replicas (seed 521) was stopped after 13 versions because of a bug in the fault script. It lowered `tbf`'s burst
with the rate, and the queue then sent no byte until the rate was restored. That record fails `check_live_sites_counted` in three
versions, for the two blocked sites, and passes the other 13 checks. The corrected script keeps the burst constant.

| | Symptom, open at 4ee9301 |
| --- | --- |
| 15 | A replaced download connection keeps receiving and competes with its replacement, in all eight observed cases. The node's socket drains its send queue in `FIN-WAIT-1` while the site's stays `ESTAB`. With no node fault, one took half of a 2 Mbit/s link for 8 s: about 1 MB arrived twice, and the download took 15.5 s instead of an estimated 11.5 s. The site probably closes TLS gracefully instead of resetting the connection. No site was cut off, but one closer to its deadline could be. |

The 14 checks still cover P1 to P6 as documented. None covers `min_organizations`, the retry rule, the 1e-5 floor, a returning
replica's learner state, or the rules for slow links, such as one replacement for each transfer.

## Run 13: returning after a slow link

Commit 097f753, with run 12's networks, settings, fault schedules and gaps, and new seeds. All federations shared 12 cores. The first
and third ran concurrently, at 71 to 94% CPU use, so their times are not comparable with run 12's.

| | 3 replicas, 1 aggregator | 5 replicas | 5 replicas, slow downloads |
| --- | --- | --- | --- |
| Seed | 611 | 613 | 617 |
| Duration of the faults | 406 s | 400 s | 285 s |
| Checks passed, of 14 | 14 | 14 | 14 |
| Planted violations detected, of 20 | 20 | 20 | 20 |
| Versions, all compared with the float64 average | 28 | 35 | 25 |
| Versions after the last fault | 5 | 5 | 4 |
| Committed uploads | 387 | 1,377 | 294 |
| Aborts, after a majority fault or a loss of most sites | 3 | 3 | 0 |
| Longest round during a minority fault | 25 s | 21 s | 19 s |

P1 to P6 held, every live site was counted, and `model verify` passed. The largest error was 9.6e-5 M.

Finding 15 is fixed. In socket samples taken about once a second, no two of a site's connections received a download concurrently
during the third federation's ten rate reductions. The same analysis finds an overlap in eight of run 12's ten.

Two more federations tested the promise that a site returns once its link recovers, each beside one of the above. They had 3 replicas,
6 sites, 2M parameters and `round_seconds=20`. One site's uplink and another's downlink were reduced, then restored to 60 Mbit/s.
Both sites were counted in the first attempt that opened afterwards and in every later one, without a restart.

| | 0.2 Mbit/s for 70 s after version 2 | 0.5 Mbit/s from the start |
| --- | --- | --- |
| Seed | 619 | 621 |
| Versions without the two sites | 5 of 26 | 15 of 31 |
| From the restoration to a version with both | 3.5 s | 2.9 s |
| Checks passed, of 14 | 14 | 14 |

Both restorations fell within 2 s of an attempt's opening, so these times are near the best case. Every site was sampled and no node
failed, so the checks of minority faults had no rounds to check. `--plant` needs such a round and raised `RuntimeError` on these two records; it now names the cause.

| | Symptom, open at 097f753 |
| --- | --- |
| 16 | After an uplink fell from 60 to 0.2 Mbit/s, all five rounds lasted until the upload deadline: 14 s instead of 3 s. The documented cut-off should close the phase earlier, since 8 MB take 320 s at that rate. In the last four, the site's download took 8 to 10 s on its unchanged downlink, probably because its acknowledgements shared the saturated uplink, which left little time to measure the upload. With links that were slow from the start, rounds after the first took under 4 s. |
| 17 | The site whose downlink fell to 0.2 Mbit/s logged `cut off during the upload` in all five attempts, although it had not trained. The site guide attributes that message to the uplink. The expected message is `cut off without a trained update`. |

## Run 14: format version 2, a buggy site and one command

`run_local.py --seed SEED` repeats this run. Three replicas had a network namespace each, and 14 sites shared a 100 Mbit/s
uplink. The federation sampled 12 sites, with 1M parameters and `round_seconds=40`. Two sites were killed every 25 s on average.
On every third version, one site returned a 1e30-fold update, a timestamp as its count or NaN, or raised. All updates grew
100-fold on version 10.

The nine faults lasted 12 s each. The leader was killed, paused, cut from its peers, cut in one direction, limited to 2 Mbit/s,
and killed with its disk erased. A follower was isolated, all replicas were cut from each other, and all were killed.
Other work loaded the 32 cores, so the times are indicative.

| | 373b84e | 67a341d |
| --- | --- | --- |
| Seed; load average | 701; 120 to 190 | 703; 45 to 80 |
| Checks passed, of 15 | 15 | 15 |
| Planted violations detected | 22 of 22 | 23 of 23 |
| Versions compared with the float64 average | 14 | 34 |
| Committed uploads | 166 | 397 |
| Rounds that left out and named the buggy site | 5 | 8 |
| Aborts | 1, `deadline_passed` after both majority faults | 0 |
| Longest round during a minority fault | 31 s | 17 s |

P1 to P7 held, every live site without a bug was counted, and `model verify` passed. The largest error was 9.2e-5 M.

The 14 earlier checks ran on format version 2 without a change of their limits. The new workload needed two exemptions: the buggy
site may be missing from a round with its bug, and the round of the jump may take two attempts, which neither run needed.
`check_buggy_site` is new, and in the second run `check_average` also applied `tensor_error_bounds`. This change was written
with access to the source. The run has no power loss, clock step, aggregator or corrupt file, and does not check the 1e-5 floor.

## Runs 15 to 19: format version 4

The round protocol, the ledger, the rebuild, delta replication and paced uploads were new. This tester wrote none of them,
but read the source. The setup is that of run 14, on 32 cores with load averages of 70 to 110, so the times are indicative.

| New mechanism | Promises that it affects | Exercised by |
| --- | --- | --- |
| Sizes measured in the attempt | P2 within 1e-5 of this round's magnitude; P3 and P4 for both report sums; P7; a jump costs no attempt | Every run |
| The ledger | P1, P5 and P6; a disk may return empty, old or damaged | Erased, rolled-back and corrupt disks, and directories deleted under a running replica |
| The rebuild | P1 and P4; training resumes without an operator; no replica exits | `--schedule overlapping` |
| Delta replication | P1: a majority holds the exact model | `--delay-milliseconds 5`, a round trip of 20 ms between replicas |
| Paced uploads | P6; every live site is counted | `--slow-site` |

The checker became stricter in four ways. `check_report_sums` is new, a committed upload needs a `report` line in the audit log,
the jump may no longer cost an attempt, and the floor no longer refers to the previous round's magnitude.
The kernel has no netem, so `delay_line.py` delays the frames.

| | Run 15 | Run 16 | Run 17 | Run 18 |
| --- | --- | --- | --- | --- |
| Product commit; seed | 33a2661; 1501 | 99acfad; 1502 | cd8ca99; 1503 | 182af59; 1504 |
| Schedule | `fixed` | `overlapping` | `minority` | `overlapping` |
| Other options | None | Delay | Delay, slow site | 50,000 parameters |
| A frozen tensor | No | No | Yes | Yes |
| Faults | 9 | 22 | 10 | 34 |
| Versions compared with the float64 average | 29 | 21 | 15 | 136 |
| Committed uploads | 349 | 238 | 168 | 1,674 |
| Checks passed, of 16 | 16 | 16 | 16, see below | 16 |
| Injected violations detected, of 27 | 27 | 27 | 27 | 27 |
| Aborts | 0 | 0 | 0 | 0 |
| Longest round during a fault | 30 s | 35 s | 22 s | 17 s |

`model verify` passed after each run, no replica exited by itself, and no replica's log has a traceback.

- **Run 17 first failed `check_average`**, with errors of up to 9.5e-5 M in all 15 versions. The check knew only the 1e-5 floor,
  but the manual permits 1e-4 if a slow site is in the sample or in the announced one. It now applies 1e-4 to exactly those
  versions, and the same record passes. That covers all 15, so this run does not show the return to 1e-5.
- **Run 19** (84ab28a, `--seed 1505 --schedule minority --parameters 150000 --delay-milliseconds 3 --seconds 180`) had 10 faults,
  29 compared versions and 344 committed uploads. It passed all 16 checks with no abort, and detected all 27 injections.
- **One delay is unexplained.** In runs 16 and 19, while a distant replica rejoined with a rolled-back and partly corrupt disk, uploads
  on the healthy leader were committed 9 s after their receipt. No site was lost. Three other rollbacks, in run 18 without a delay,
  and a second one in run 19 had no round above 5 s. Load is not ruled out, and the cause was not found.
- **`benchmarks.site_bugs.run` needed no change.** `--versions 45 --seed 15`, and `--seed 16` with the six bugs that it had not drawn,
  covered all 15 bugs in 82 versions with 15 site restarts. There was no abort and no violation.
- **Not covered:** power loss, full disks, five replicas, aggregators, `recover` and `restore`, paused sites, and samples above 12.
  The overlapping schedules check P6 only in the rounds between their majority faults.

## Runs 20 and 21: upload memory, early plans and jobs

Both ran on 1eb7a050, before the last fixes of revocations, accepts and early plans.

- **Run 20** had 9 faults, two of them of all replicas, and 30 versions. It passed all 16 checks, and detected all 27 injections.
- **Run 21** had 12 faults, 18 versions, a slow site and three long trainers. `check_report_sums` failed at first, because it took an upload's masking set for the bound set.
  Under an early plan it is a superset. The check now requires that, and that the bound set holds the survivors; the same record passes, and all 29 injections are detected.
- **`check_no_abort` fails on run 21.** One attempt aborted with `early_plan_mismatch` when the updates grew, while a minority fault was active. The abort is a known issue, and the check was not relaxed.
- **Three jobs** went through kills, backups, reverts and a recovery in one separate run. All 317 comparisons with the exact mean passed. Five replicas were not tried with several jobs.
- **One fault, fixed later.** With every copy of a job's newest entry destroyed, and later entries of another job intact, `recover --yes` dropped that job's version 3, or its revert, and named neither.
  `salvage_job_states` fell back to an earlier entry across the gap, and the description examined only the job of the entry after it. Each case ran once, on one replica.
  A gap is now examined for every job whose newest entry can lie in it. `test_job_entry_loss.py` destroys random entries of random three-job histories, and both cases were repeated on real processes.

## Runs 22 to 28: jobs, tasks, tags, privacy and the archive

The checker's author wrote none of these features, but read the source. [The README](../benchmarks/promise_check/README.md) lists each promise with its check.
Every run has three jobs on 15 sites, an operator who moves tags and requests tasks, and two MinIO buckets. Each job gets all checks of P1 to P7 separately.

| Promise | How it is observed | Alternative, and why not |
| --- | --- | --- |
| Jobs are isolated | Each has its own updates, configuration, tag and sites. The buggy site must count in the jobs in which it has no bug, and the private job stalls when its budget ends. | |
| Momentum | The average is derived twice, by `Client.load_average` and by the manual's formula | With `load_average` alone, an error that the publisher shares would cancel |
| Noise | The version less its survivors' clipped updates must have the promised variance, Gaussian kurtosis, and no correlation with the previous noise. Its component along each site's update must be 0. | The variance alone misses a miscounted site. The multiplier is 0.1, so that one site is 8 standard deviations. |
| Budgets | Uploads of rounds and tasks are counted in the sites' audit logs, and converted to epsilon by the checker | `privacy report` is what is checked |
| Exact sums | Values follow from the site and the request. They include sums beyond 64 bits, floats from 1e-40 to 1e40, and one bit for each site. | |
| Tags | One writer moves each tag forward only, so an older state shows as a decrease | |
| The ledger | Each confirmed change is in `audit` once. All replicas are killed and the leader's disk is erased. The entry files are hashed at the end. | |

Commands are forked from a process that has imported them. Each import cost 0.8 core-seconds, and 14 clients would have saturated the cores.
Each replica and site has its own session: in a shared one, Linux's autogroups starved the replicas, and the first attempts of all three jobs aborted.

**The checks can fail.** 135 injections change the records, at least one for each check. They do not test the recorder's arithmetic, so one run used a copy of the product with four bugs:

| Bug in the copy | Reported by |
| --- | --- |
| The noise ignores the colluding sites | `check_noise`, `check_private_sums` |
| An upload costs 0.8 of its budget | `check_privacy_budget` |
| The momentum is 0.1% too large, both when publishing and in `load_average` | `check_average` |
| Integer sums pass through float64 | `check_sums` |

These runs preceded the last changes of the source. Other work kept the load average of the 32 cores at 30 to 130.

| Run | Commit; schedule | First result |
| --- | --- | --- |
| 22 | 8192fe8d; `fixed`, with the earlier checker of one job | 16 of 16 checks passed, in 65 versions and 9 faults |
| 23 | 8192fe8d to 89ea8360; `fixed` | Two checks failed through errors of the harness: it expected tasks in the order of their ends, and its files were moved during a site's restart |
| 24 | 90c1ccdc; `minority` with a delay | Every task was refused, correctly, because exact tasks had begun to need `--exact`. Two checks were wrong: a rebuild's entry is not permanent, and a site that does not name a job may fill its sample. |
| 25 | 54f4ab8e; `fixed`, with private sums | The checker did not read `task-audit.jsonl`, and so expected budget that was spent. With that file the same record passes. |
| 26 | 1de8df16; `overlapping` | **Failed: a replica never rejoined.** See [HANG-100](bug-hang-100-corrupt-revocation-list.md). |
| 27 | 90193d05; the same seed, after that fix | Every check passed, in 34 faults and 106 versions. One injection was missed, so `check_archive` now counts each bucket's objects. |
| 28 | f9961dec; `minority` with a delay | One check failed, in 21 faults: a tag command whose leader was killed is in `audit` twice. The client repeated it, and the second changed nothing. The manual promises a line for each change, so the check now counts changes, and the same record passes. |

A sample of the fault matrix passed 32 of 33 cases at 8192fe8d and 70 of 71 at 5d51294f. A soak of 400 versions with 97 faults passed; its source moved from 8192fe8d to 89ea8360 while it ran. Neither script needed a repair.

| Smaller finding | State |
| --- | --- |
| Both failed cases have `round_seconds=8` and two dropouts in successive phases, which took 1.7 s and about 3 s of the upload window of 4.8 s. The attempt aborted with `uploads_deferred` before its fault, and the retry published. | Open. The cases were not changed. |
| A site that was still downloading when an evaluation ended held up the next two for 25 s. | Fixed in f63b8814 |
| A scheduled evaluation counts only about `sample_size` sites. The first checker took that for a lost group. | As designed |

## Run 29: the final source, with the fault matrix and the soak

These are the first results on the source of ebe05c60. All three ran together on 20 cores that the test suite also used, and no failed case was repeated.

| Check | Load average | First result |
| --- | --- | --- |
| Promise check, `--seed 2210` | 100 to 200 | **Failed: 75 of 77 checks passed.** It had 14 faults, 131 versions of three jobs, 1,308 committed uploads and 33 tasks. No result was wrong or lost. 134 of 135 injections were detected; the other found no record to change. |
| Fault matrix, `--seed 1` | 50 to 200 | **Incomplete and failed: 431 of 460 cases passed,** and 194 did not run for lack of time. |
| Soak, `--versions 700 --seed 1`, 29 minutes | 50 to 200 | Passed: 700 versions in 700 attempts, with 166 faults. Python's memory by quarter was 255.7, 264.2, 271.0 and 271.0 MiB, and the open files 206, 213, 213 and 216. That growth of 10 files is exactly the limit. |

- **`check_task_failover` failed, and the fault is open.** The leader was paused for 12 s while a restarted replica was not yet a member, so none took over. When it resumed, it failed an open evaluation
  with eight sites `timed out`. By reading, `TaskLeader` counts its own stall against the sites' 10 s. Three such pauses of a single replica did not reproduce it.
- **`check_thresholds` failed through the checker.** Its readers saw a version 11 s late, during a partition that began 4 s after nine sites had trained on it. It now dates a version by any client's first observation.
  The same record then passes that check, and all 135 injections are detected.
- **All 29 failed cases have `round_seconds=8`:** 26 of 60 with three replicas, and 3 of 43 with five. Each is an abort or a cut-off site, and the checker names six as P6. None violates P1 to P5, or has a traceback.
  All 357 cases with longer rounds passed.
- The first 87 cases, with those 26 failures, ran with `--jobs 13`, which overloaded the machine. That run was stopped, and the cases without a result ran in random order, 4 to 8 at a time.
  As a control, 30 other cases (`--seed 2 --match 'minority_3x8s-.*-leader' --jobs 2`) all passed at a load of 55 to 85. So load is the likely cause of most failures, but two dropouts in successive phases also nearly fill an 8 s round.
- **Not checked by the promise check:** power loss, full disks, five replicas, aggregators, `recover`, `restore` and backups, reverts, revocations, `archive recall` and the repair of a bucket, private evaluations, `--file` candidates, cancelled tasks,
  trainer versions, `--max-mbps`, the uniformity of samples, and the retry rule. P3 is inferred from the audit logs.

## Runs 30 to 33: release 0.5.0

These are first results, with seed 0. The test suite ran beside runs 31 to 33, at a load average of 50 to 125 on 32 cores. None showed a bug of the product.

| Run | Product commit; options | Versions; ended tasks | First result |
| --- | --- | --- | --- |
| 30 | 9fafdcf6; none | 223; 60 | **Failed: 76 of 77 checks, and 132 of 135 injections,** through the harness |
| 31 | 69b63f3c; none | 189; 51 | Passed: 77 checks and 149 injections, in 14 faults |
| 32 | 5c13856f; `--slow-site --parameters 500000 --training-seconds 18 --schedule minority` | 56; 23 | **Failed: 76 of 77, and 148 of 149.** No job reached the 28 versions that `check_archive` needs. |
| 33 | 87d6dd95; the same with 900,000 parameters, 20 s of training and `--seconds 120` | 38; 15 | **Failed in the same way** |

- **22 evaluations of run 30 failed,** because the sites had no evaluator for `momentum`. Two injections therefore found no record. Each evaluated job now has its own evaluator, with a different score.
- **Its six failed sums were correct refusals.** All were private, and by the audit logs each fixed group had a site with all 30 uploads spent.
  But the checker had skipped every private task after the first spent budget. It now excuses a failure only if fewer than three sites remain countable.
- **`check_deadlines` was wrong, not its injection.** It skipped attempts that no status poll had seen: 19 of 223 versions. It now also uses the first `keys` line plus `round_seconds`, and reports a version without a deadline. None of the 19 was late.
- **The 1e-4 floor of run 17** applied to every tensor whenever the limited site was sampled. It now applies only to the large tensor, if the link is slow for the model's size and the site posted keys in that attempt or the next.
  Run 33 permits it in 10 of 25 versions, and exactly those exceed 1e-5 M, with up to 9.7e-5 M. Run 32 permits it in 19 and needs it in none: the record shows the slow link, but not the leader's decision.
- **The superset of run 21** already needed an upload before the size sum. It must now also equal the report's participants. Run 33 has six early plans, and passes.

The previous checker misses six of the seven new kinds of injection. P3 is still inferred from the audit logs.

## Wrong guesses and gaps

- The checker first compared the audit log's `base_digest` with a version's `digest`. It is the `manifest_digest`.
- `check_average` kept only the last comparison of a version, so a restarted reader could hide a wrong one. A plant showed it.
- Finding 4 left P3 unobserved for 21 versions of run 2.
- Not covered: `recover` and `restore`, proxies, roster and policy changes
  under faults, samples above 100 sites, `semi_honest`, integer tensors, corrupt files and torn disk blocks, two lost disks of
  five, the replacement of a single worker, core or etcd process, the health endpoints, the 1e-5 floor (finding 11), and the
  alliance's 80 MB uploads on 2 Mbit/s links.
