# Placement by weights that the leader publishes

[A bad day](bad-day.md) compares this design with redirects, and has the results on separate machines.

## The problem

A site's node was a hash, and the only remedy for a slow node was a verdict. A follower at 250 Mbps moves enough bytes to be excused from one, but needs 480 s for
its 15 GB of uploads. The round took 591 s on separate machines and cut off a live site; on one machine it took 537 s instead of 390. A dead replica cost less.

The limit is the good day: two healthy replicas carry the main job, so a slow one should cost only the time until it is noticed, and one reconnection of the slowest site.

This is the first design. [placement-on-real-processes.md](placement-on-real-processes.md) changes its signals, its steps and its moves.

## The design

1. Each core reports one bit, `is_congested`: transfers wait for the disk, or for a bandwidth budget that has stopped growing; three quarters of them run below
   70% of their stated rates; or all its probes show a standing queue. A loaded node with a slow probe of its link, disk or CPU counts too. Pacing does not.
2. `protocol/placement.py` turns that into weights. A node that alone is congested is multiplied by half of its throughput over its peers', every 5 s, down to 1/32.
   If the peers are congested too, the weight is that ratio. A weight doubles after a quarter of a round without congestion, or every 5 s while the peers are congested.
3. `LeaderUpdate` and `Endpoints` carry the weights. Every replica runs the controller on the published ones, so an election loses nothing.
4. Sites rank the nodes by weighted rendezvous hashing. With equal weights the order is the old one. During an attempt, a site opens the next session before it closes
   the current one, so the leader never sees it absent, and an unreachable node costs it nothing.

| A site whose best node is another one | Moves |
| --- | --- |
| On a slow node (a weight below 1/2), with no admitted upload | At once. A download resumes by `Range`. |
| On a slow node, with a slow link and an admitted upload | At once, since the upload has a mirror |
| On a slow node, with other admitted uploads, of any jobs | If repeating all of them elsewhere ends sooner than finishing them here |
| On a healthy node, with a large upload still ahead and a fast link | At once. This fills a restarted replica, and balances the survivors of a lost one. |

Sites with slow links and mirrors avoid slow nodes altogether. A transfer with a slow node only raises a site's rate.

**Capacity is never estimated for an uncongested node.** Weights in proportion to peak throughput were rejected on paper: pacing makes a healthy node's throughput follow
its share, so the fixed point leaves the slow node exactly saturated, and its 2 Mbps sites starving.

**No verdict was deleted.** Weights do not move the leadership, the ledger's members or complete uploads that a node cannot commit, and they need transfers as evidence.

## What failed

All figures are of the scaled job in virtual time, unless they say otherwise. Its good day takes 335 s.

| Attempt | Result |
| --- | --- |
| A transfer is slowed if its smoothed rate is below half of the stated one | 75 moves on a good day. A worker counts a download in pieces of 1 MiB, so a slow one shows 0 for seconds. The lag must now exceed one piece. |
| `is_link_full` as congestion | 120 moves beside a slow CPU, where 15 suffice: jitter between regions sets it half of the time. At full size, one stale sample of the idle cluster took a healthy replica to 1/32. |
| Without any signal of latency | 150 Mbps: 352 s; 250 Mbps from 200 s on: 362 s, unnoticed. With the probes' rates added, 150 Mbps was unnoticed and took 533 s, because a probe gets a fair share beside few flows. |
| Two consecutive delays of more than the path's own latency (kept) | 340 s and 339 s, noticed after 4 to 6 s, with no move to or from another node |
| The probes of an unloaded node | Two healthy replicas fell to 0.15 and 0.30 at the start, because their peers had not been up yet. |
| Any queue for bandwidth | At full size a healthy node has one about half of the time, while its budget grows. That lowered two healthy weights to 0.7, and raised the slow follower's four times in 2 minutes. |
| Copy a moved upload's prefix from the slow node for as long as from any other | Sites idled for 30 s, and the copies earned the node a verdict: 18% of the bytes were repeated. With one connection, requests timed out: 570 s instead of 411, and one site cut off. |
| A slow node gets one heartbeat interval for that copy (kept) | 424 s, and 5% repeated |
| Move a third of the starved uploads at each check, by their latest rate | 3 of 4 moved anyway, one of them near its end: 447 s instead of 424 |

## Results

Virtual time, seed 0, the second round of `tests.deterministic.replica_sweep`. No live site was cut off afterwards. The sites send 41.3 GB on a good day.
The later column also has the changes of the leader's handover and of the replication, so only the followers' links show the gain of the weights by itself.

| Point | At 3a48a5dd, s | With weights, s | GB from the sites | Moves of 60 sites |
| --- | --- | --- | --- | --- |
| No fault | 335 | 335 | 41.3 | 0 |
| `follower:link=700` | 336 | 336 | 41.3 | 14 |
| `follower:link=250` | 424 | 338 | 41.3 | 14 |
| `follower:link=150` | 480 | 340 | 41.4 | 13 |
| `follower:link=250@200` | 371 | 339 | 41.3 | 13 |
| `follower:link=50@250` | 346 | 345 | 42.7 | 14 |
| `follower:link=50@200` | | 368, on an earlier commit | 44.4 | 14 |
| `follower:mibps=20` | | 339 | 43.0 | 15 |
| `follower:cpu=300` | 340 | 341 | 41.3 | 14 |
| `leader:link=400` | 573; 4 cut off | 340 | 41.5 | 22 |
| `leader:link=250` | 577; 11 cut off | 342 | 41.5 | 22 |
| `leader:link=100@300` | 393 | 346 | 41.3 | 11 |
| `leader:cut=200@330` | 345 | 345 | 41.3 | 27 |

One unpaired run at full size, on a loaded machine and in one region, had a follower at 250 Mbps throughout its second round. That round took 403 s, where its links need 382,
and cut off no site; an earlier run without weights took 537 s. The first round took 397 s. This run preceded the present signals of congestion, and showed two of the failures above.
**The present signals have run only in virtual time.**

## What stands in the way

- A node that is throttled in the middle of the uploads holds prefixes without a mirror. If it cannot send them faster than their sites, they are repeated.
- A move costs a slow site its bytes in flight, and that can add one bit plane, 10 s, to the round.
- A slow node that is not congested keeps or regains its weight. Each relapse costs about 10 s of detection, but only on that node.
- With fewer than four transfers and a policer that builds no queue, only the probes show a slow link.
- A node that no transfer congests has its full share, whatever its link. The expected failure `test_slower_replica_has_its_share_of_the_sites` demanded fewer sites on a
  333 Mbps replica with a model of 16 bytes, which no measurement can show and no round needs. `tests/deterministic/test_placement.py` replaces it with tests of the outcome.
