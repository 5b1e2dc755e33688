# A bad day on separate machines

## The question for separate machines

One machine has no TCP congestion at a node's link, no disk per replica, and too few cores for four jobs at full size. The weights and the prefetch rules rest on signals of a full link that only real queues produce.
So: with real TCP in three regions, does the main job stay within 430 s while one replica's link or disk is capped, or the leader is cut off, and do four jobs keep their period after the leader's loss?
A round takes 7 minutes, so two deployments of the main job and one of four jobs run side by side, each on the fewest machines that earlier runs found sufficient: 55 machines with 242 cores.

## Method

`benchmarks/separate_machines` ran the main job on three replicas of 4 cores, 70, 80 and 140 ms apart, with 25 GB of free disk, and the sites on 15 machines behind kernel-shaped links.
A replica's link carried 245 to 580 MB/s through a user-space tunnel, and the hypervisor took up to half a core on average. Faults were caps and partitions outside the machines.
**Each figure is one round.** 0.4.0 ran earlier, on other machines of the same kind. All 33 versions matched the float64 average, and no finished attempt aborted.
Three builds ran, because the first two showed bugs: d15f8f35, 6351aafc and 76a7d55c. Only the fix of PROM-138 came after the last.

## The result

| Measure | 0.4.0 | Target | Now | |
| --- | --- | --- | --- | --- |
| A link capped from the opening: followers at 250 and 600 Mbps, leaders at 50 and 400 | 591 s; 1 cut off | 430 s; 0 | 421 to 428 s; 0 | Met |
| A link capped during the uploads: a follower at 50 Mbps; the leader at 100 | Not run | 430 s; 0 | **443 s; 514 s**; 0 | Missed |
| The leader's disk at 8 MiB/s and 100 IOPS | 534 s | 430 s | **433 s, 431 s** | Missed |
| The leader cut off after about 360 s | 470 s | 430 s | 426 s; 454 s with the first build | Met once |
| The round after a bad one | An early plan, 33 s | As a good day | 423, 423 and 424 s, with measured plans | Met, but no warm round followed a good one |
| From the last upload to the version | 9 to 20 s | 5 s; 8 s with a replica lost | **6.2 to 9.5 s**; 6.3 to 8.5 s, and **10.6 to 11.2 s** beside the capped disk | Missed |
| Four jobs, the leader lost in the second period (6351aafc) | 537 to 1,062 s; 0 cut off | 600 s; 0 | **608 to 722 s; 42 cut off** | Missed |
| The same [at e62dfbba](#four-jobs-again) | | 600 s; 0 | **580 to 777 s**; 0 cut off | Period missed |
| The same in the cold period (76a7d55c), rounds | | | 508 to 557 s; 0 cut off | No interval exists yet |

The main job's limit is its slowest site's delta, training and narrow upload at the nominal rates: 375 to 391 s. The [publication's](publication-path.md) is about 4 s, or 6 s with a replica lost.
Four jobs moved 435 GB over the replicas' links in that period. Two replicas at 800 MB/s in both directions together need 272 s for that, so the slowest site's 382 s is the limit, and the target stays 600 s.

## Where the time goes

Seconds from the opening. "Before" is 0.4.0. On one loaded machine in three regions, 3a48a5dd took 595 s with the same follower, and 408 s in the next round.

| | Before: a follower at 250 Mbps | After | Before: the leader's disk | After | Before: the leader cut off | After | After: the leader at 100 Mbps from 300 s on |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Round; limit | 591; 416 | 421; 387 | 534; 377 | 431; 388 | 470; 412 | 426; 381 | 514; 389 |
| Download: 50%; 90%; last | 92; 213; 360 | 37; 109; 141 | 66; 128; 134 | 36; 92; 134 | 44; 112; 142 | 41; 130; 134 | 45; 132; 135 |
| Report | 108; 230; 375 | 55; 120; 188 | 82; 140; 179 | 55; 107; 189 | 71; 122; 182 | 60; 140; 181 | 68; 142; 189 |
| Upload | 233; 395; 572 | 301; 409; 415 | 311; 432; 520 | 300; 415; 421 | 142; 221; 450 | 288; 411; 420 | 303; 462; 508 |
| Commit | 251; 408; 573 | 309; 413; 417 | 321; 465; 527 | 305; 420; 424 | 151; 231; 455 | 296; 417; 421 | 315; 465; 509 |
| Publication | 19.6 | 6.2 | 14.4 | 10.6 | 19.5 | 6.3 | 6.2 |
| A request for an upload slot: median; 99% | 0.3; 14 | 2.0; 19 | 0.7; 22 | 2.0; 14 | 0.2; 7 | 0.9; 19 | 0.6; 20 |
| Sites to the 90% mark, %: transferring; training; waiting for a node; for other sites | 29; 4; 26; 40 | 22; 4; 18; 55 | 25; 4; 26; 46 | 22; 4; 17; 57 | 34; 8; 22; 36 | 20; 4; 18; 57 | 23; 4; 22; 51 |
| Replicas, %: computing; on disk; waiting | 50; 0; 50 | 38; 0; 62 | 43; 14; 43 | 36; 14; 50 | 54; 0; 46 | 37; 0; 62 | 46; 0; 54 |
| GB into each replica | 10; 40; 11 | 20; 3; 22 | 8; 23; 23 | 4; 23; 21 | 17; 17; 16 | 15; 16; 16 | 17; 12; 31 |
| GB of uploads sent twice | | 0.0 | | 2.8 | | 0.1 | 6.3 |
| The last site: uplink in Mbps; its wait for a slot | 2; 65 | 2; 1 | 2; 53 | 2; 3 | 2; 7 | 2; 1 | 5; 114 |

Except in the last column, the last 57 sites now all have 2 Mbps, and they transfer nearly all the time. On kernel-shaped links their delta takes 130 s instead of 122, and their upload 222 s instead of 205.
That and the publication explain the 35 s above the limit, and leave only 7 s of the target for a fault.

## Two designs

[Weights](placement-weights.md) are in the product. [Redirects](placement-redirects.md) are commit 7ace2a5f, which the history keeps. Both ran on 826e8a4c, in virtual time, on points and a seed that neither had seen.

| `replica_sweep --seed 3`: seconds; GB from the sites | Weights | Redirects |
| --- | --- | --- |
| No fault | 324; 40.2 | 335; 39.8 |
| `follower:link=80@170` | 332; 43.8 | 353; 41.3 |
| `follower:link=120@280` | 325; 40.2 | 338; 39.8 |
| `follower:link=320@30` | 323; 40.8 | 336; 40.0 |
| `follower:link=520` | 323; 40.3 | 339; 40.0 |
| `leader:link=180@210` | 337; 40.2 | 356; 39.9 |
| `leader:link=330@100` | 331; 40.8 | 346; 39.9 |
| `leader:link=600` | 327; 41.0 | 340; 39.9 |
| `follower:mibps=35@150` | 324; 40.3 | 379; 46.8 |
| `follower:cpu=100@140` | 323; 44.6 | 338; 43.5 |
| Real processes at half size, a follower at 200 Mbps: one run each, under unequal loads | 219 s | 227 s |
| Added lines of source | 410 | 1,100 |

Weights added at most 13 s to their good day, and redirects 44 s. Redirects usually repeated fewer bytes. I chose the weights for their worst round and their size.
**Virtual time flattered them.** On real processes they [lowered healthy nodes' weights](placement-on-real-processes.md), and the first run of four jobs cut off a site without any fault (PROM-136). The repairs cost some of the lead, and the comparison was not repeated.

| `replica_sweep`, seed 0: seconds | 3a48a5dd | Final |
| --- | --- | --- |
| No fault | 335 | 335 |
| A follower at 50; 150; 250; 400; 700 Mbps | 340; 480; 424; 376; 336 | 341; 339; 337; 337; 336 |
| The leader at 50; 250; 400 Mbps | 334; 577, 11 of 40 cut off; 573, 4 cut off | 333; 342; 339 |
| During the uploads: a follower at 50; at 250; the leader at 100 | 346; 371; 393 | **385**; 343; 362 |
| A slow fsync, three points; a slow CPU | 334 to 349; 340 | 333 to 348; 342 |

The other changes and their gains are in the files on [the slow leader](slow-leader.md), [the publication](publication-path.md), [the paced tail](paced-tail-and-round-after-a-bad-one.md), [four jobs](four-jobs-on-full-links.md) and [large samples](large-sample-setup.md).
Several were measured only together, and those files say which. [The bug fixes](cost-of-the-fixes.md) cost the main job no measurable CPU.

## Alternating timings

`benchmarks/slow_replica.py --divisor 4 --sites 1200`, two points side by side on 32 otherwise idle virtual processors, three alternating runs. Cells give the median and the range, in seconds. The limit is 95 s, and the upload window 142.5 s.

| Point | 77a4df36 | New | Its commit |
| --- | --- | --- | --- |
| `follower:link=250` | 148 (140 to 148); 18 to 52 cut off | 114 (113 to 118); none | 154560e7 |
| `leader:link=250` | 147 (140 to 149); 0 to 37 cut off | 124 (115 to 127); none | 154560e7 |
| Their six cold rounds, no fault | 108 (107 to 111) | 109 (104 to **143**) | 154560e7 |
| `follower:link=400` | 126 (124 to 131) | 126 (120 to 127) | 474ff592 |
| `leader:link=100@upload:0.3` | 128 (127 to 129) | 131 (128 to **147**) | 474ff592 |
| Their six cold rounds, no fault | 105 (104 to 108) | 106 (105 to 111) | 474ff592 |

The second pair of points gained nothing, and the slow leader's round used 230 core-seconds instead of 188. At this scale a detection of 10 to 20 s weighs four times as much.
Two cold rounds of 154560e7 took about 140 s for an unknown reason. That did not recur in six, which proves no fix.

## What stands in the way

- **A cap during the uploads.** The staged prefixes are behind the capped link, and with 25 GB of disk only the narrow ones have mirrors. So 5 to 6 GB were sent twice. In the round of 514 s, the follower that had been capped in the previous round still had the weight 0.06
  after five healthy minutes, so the leader held half of the sites. The handover took 30 s, and uploads at 5 Mbps restarted behind a queue.
- **Weights still oscillate under load,** between 0.5 and 1 on two saturated replicas, and a capped node is tried again whenever a peer is congested. A recovered one stayed nearly idle for most of a round in three cases, because its peers did not need it.
- **A capped disk** shows only under the uploads. Its 2.8 GB are repeated, and two replicas unmask alone.
- **The publication.** The masks take 2.3 to 3.5 s on these cores, against a limit of 1.6 s. The last checkpoint takes 2 to 3 s, and the three phases 1.5 s.
- **Four jobs.** One slow site that was still downloading held two jobs' uploads back until 241 and 278 s (PROM-96). The leader was then lost, and 20 GB were repeated, because the disks had refused mirrors. That build also had PROM-134, and [a later run](#four-jobs-again) cut off no site.
  In its cold period, the leader got a verdict, probably because three publications ran at once, and two of them took 40 and 48 s.

## Four jobs again

**The question.** With four jobs and the leader lost at the peak of a warm period, 0.4.0 cut off no live site, and 6351aafc cut off 42. PROM-134 and PROM-138 were fixed afterwards. Does today's code still cut any off?
One machine has too few cores for four jobs at full size, and virtual time has no TCP queues. The smallest deployment that answers it is that of the earlier run alone: 19 machines with 116 cores.

**No live site was cut off, but with little margin, and the period was missed.** e62dfbba ran once, and the leader was cut off for good 339 s into the second period, against 336 s before.
All eight versions were right. The replicas' links carried 315 to 443 MB/s in each direction at once, against 377 to 419, on other machines of the same kind.

| The second period | 0.4.0 | 6351aafc | e62dfbba |
| --- | --- | --- | --- |
| Live sites cut off; aborts | 0; 3 | 42; 0 | **0; 0** |
| Seconds of the rounds | 444 to over 780 | 535 to 592 | 499, 545, 569, 581 |
| Seconds since each job's previous version | 537 to 1,062 | 608 to 722 | **580, 686, 742, 777** |
| The last report of each job, s | Over 330 in three jobs | 278, 241, 160, 167 | 138, 199, 112, 196 |
| GB of uploads sent twice | | 19.6 | 12.7 |
| Seconds of the cold period's rounds | 465 to 478 | 457 to 501 | 452 to 461 |

The intervals grew because the cold rounds were shorter. They also contain the jobs' move to their slots, which was -58 to +48 s here.

**This does not show that PROM-134 was the cause, nor that the fault is gone.** Mirrors were refused for space again, and 108 times a site at 2 Mbps repeated 5 to 39 MB of its upload.
The two jobs that lost sites before had begun their uploads 140 and 42 s sooner this time, so the repetitions fitted. The last uploads of the other two ended at 560 and 572 s.

- **Mirrors are refused on a disk that is three quarters empty.** The refusals began when 6 of 24 GB were in use; the log does not say when they reached the narrow mirrors. A mirror must fit beside the *final* sizes of all admitted uploads, whereas an upload must only fit until its own checkpoint. So admission uses up the mirrors' space.
- **Mirrors are probably deleted too.** In one job, 23 of 25 sites repeated 34 MB or more, which is about their whole prefix, although mirrors had been accepted for its first minute. `evict_prefixes` treats a mirror as an abandoned prefix. No log records it.
- **A healthy replica was nearly idle for over three minutes.** Its link is a fifth slower than the others', and its weight fell to 0.20 during the downloads. It had under 1 GB of files while the two others began to refuse each other's mirrors, because mirrors avoid a slow node.

Two changes were considered and not made, because neither is safe without more such runs. Judging a mirror by the present usage can overfill the disk: admitted uploads may take 85%, and keep growing after the mirrors have reached 77.5% with them.
Reserving the narrow mirrors' final sizes takes 4 to 5.5 GB of a budget of 17 from the uploads, which already waited up to 279 s for a slot. These disks have half of the 50 GB that the sizing table gives for four jobs.
