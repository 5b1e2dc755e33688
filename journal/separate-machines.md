# Sites and coordinators on separate machines

## Problem

On loopback no packet is lost, no link fills, and unmasking stays on one host. The simulator's link
shaping had also never been compared with a real link.

`benchmarks/separate_machines/` runs the simulator's site processes and the production nodes on
different hosts. Each host records its own history; the histories are merged afterwards and pass
through the simulator's checker and oracle. Every version below passed. The machines were AMD EPYC
virtual machines behind a user-space tunnel. Plain TCP into one reached 390 to 530 MB/s, and both
directions appeared to share that rate. Several experiments shared the 20 site machines, which were
at most 43% busy.

## Unbounded transfers

600 sites of 20M parameters on three 8-core replicas move 84 GB, so the network allows about 55 s a
round. With 200 downloads at once on each replica, a tenth of its outgoing packets were dropped and
round trips took 100 to 200 ms. The upload queue admitted by idle cores, and half the cores were
idle. The experiment allowed each worker two downloads and four uploads; the two limits were not
measured separately. Both variants ran at the same time, on different machines.

| Variant | Round, s | Coordinator CPU, s | Leader step-downs without a fault | Relative error |
| --- | --- | --- | --- | --- |
| Unbounded (658593d) | 110, 102, 100 | 601, 568, 508 | 2 | 3e-5 to 5e-5 |
| Fixed limits | 103, 79, 79 | 424, 335, 348 | 0 | 2e-6 to 3e-6 |

The larger error suggests that congestion made some sites look slow, so that they sent fewer bits.
Fixed limits would let slow sites block fast ones, so the product counts a transfer by its rate.

## Abandoned reservations

With 6,000 sites, a node's disk allowed 77 staged uploads. Each site that vanished after its
reservation kept a full one until the end of the run, and five nodes held 47 to 59 of those. Ingest
fell from 35 to 4 uploads a second with idle links and cores. An idle partial file now reserves
nothing.

6,000 of 24,000 sites, 20M parameters, twelve 8-core nodes, the first attempt with its calibration,
one run each. The second column has both fixes and a longer store timeout; they were not measured
separately.

| | Before (658593d) | After (a78cda2) |
| --- | --- | --- |
| Round | 590 s, ended by the deadline | 291 s |
| Live sites cut off | 334 | 0 |
| Elections after the first | 4 | 0 |
| Fewest connected sites, of 24,000 | 2,333 | 23,400 (600 dropped on purpose) |
| Ingest | 985 MB/s | 2,710 MB/s |
| Coordinator CPU | 14,700 s | 5,200 s |

## What remained at a78cda2

- Publication at 6,000 sites takes 19 s: 7 s of unmasking, 1 s of replication, and 8 s in the reveal
  phase before the secrets are restored, which was not profiled.
- Publication at 600 sites spends 1.4 to 1.8 s on sending the model and its delta to a follower.
- A site that closes its connection late in an attempt is awaited for up to 15 s.
- The calibration run at 6,000 sites left out 190 sites that were still downloading, and the main
  run's relative error was 4e-5, so congestion probably still makes some sites look slow.
- Unmasking spreads, but gains little from many small nodes: 1.0 to 1.5 s on three 2-core nodes and
  0.6 to 0.8 s on twelve, with the leader the busiest.

## Remeasurement at 059bab3

One run of each scenario, on other machines than before and not alternated with the earlier commits,
so no difference is attributed to a single change. Plain TCP into five of the nodes reached 287 to
602 MB/s. The four runs with 600 sites shared the site machines, three at a time; those were at most
41% busy during an upload phase. All 13 versions passed, with no site cut off and no second election.

| | Before (6f15218 or 658593d; a78cda2 for 6,000 sites) | 059bab3 |
| --- | --- | --- |
| 600 x 20M: round, s | 110, 102, 100 | 80, 80, 73 |
| Publish, s | 4.7 to 5.9 | 3.1, 1.4, 3.1 |
| Coordinator CPU, s | 601, 568, 508 | 348, 303, 306 |
| Memory | 8.3 GiB | 5.9 GiB |
| Relative error | 3e-5 to 5e-5 | 2e-6 to 3e-6 |
| 600 x 5M, 3 nodes: ingest, MB/s; round, s | median 318, worst 252; 81 to 86 | 331, 263, 264; 69, 65, 60 |
| 6 nodes | median 607, worst 576; 38 to 45 | 564, 571, 522; 41, 32, 32 |
| 12 nodes | median 1,091, worst 788; 25 to 30 | 1,022, 894, 913; 26, 21, 24 |
| 6,000 x 20M: round; publish | 291 s; 19 s | 279 s; 7.8 s |
| Ingest; coordinator CPU; memory | 2,710 MB/s; 5,200 s; 70 GiB | 2,635 MB/s; 5,100 s; 44 GiB |
| Sites left out of the calibration run | 190 | 513 |

Median ingest fell by 7 to 17% although the rounds are shorter. The probable cause is that the keys and
shares phases now end after 3 to 8 s, so most downloads fall into the interval that ingest measures.

What limited each run:

- **600 x 20M: the slowest replica's link.** It reached 297 MB/s with plain TCP, and received about
  300 MB/s once the downloads had ended. Cores were 23 to 47% busy, and 0.1% of segments were
  retransmitted. The upload phase ended 11, 13 and 5 s after the last upload, each time about 15 s
  after the last dropout.
- **600 x 5M: probably the replicas' two cores,** which were 66 to 84% busy with the tunnel. A node
  received at most 170 MB/s, where plain TCP reached 287 and 377 MB/s. Three nodes also waited 11 to
  13 s for the last dropout. With twelve, 90% of the uploads had arrived after 6.7 to 9.6 s and the
  last after 10.7 to 12.1 s, and the aggregators were 33 to 63% busy.
- **6,000 x 20M: the links.** Each node received mostly 200 to 500 MB/s, with its cores 27 to 48% busy.
  The calibration run, with the model's download, took 80 s. 90% of the uploads had arrived after
  125 s and the last after 166 s; the wait for the last dropout added 13 s.

Publication at 6,000 sites no longer has the 8 s before the secrets are restored (`publish-time.md`).
The reveal phase takes 6 s, of which the leader logs 1.0 s for `unmask` and 4.3 s for `decode`. The 513
sites missed only the calibration run, nearly all at its deadline while they were still downloading.
The main run's relative error was 2.7e-5.

## Shaping against real links

Two runs of five versions, with TCP segments limited to 1,460 bytes. The caps were symmetric, so a
5/5 Mbit/s class stands in for 20/5. From version 3 on, the interval was 44.8 to 45.2 s on real links
and 42.3 to 42.4 s in the simulator, with the same widths and no cut-off. The first attempt differs:
both cut off the three 2 Mbit/s sites, but on real links it took 30 s instead of 42 to 43 s, the
5 Mbit/s sites sent 28 bits instead of 32, and the next version followed after 52 s instead of 42 to 43 s.

## The alliance's links on three 2-core replicas

`alliance-links.toml` on 14 machines: 2,400 site processes behind kernel-shaped links, with BBR. The tunnel and the
hypervisor took about half of each replica's CPU. One run each, both stopped early; 6529021 was not run on these machines.

| Commit | Version 1 | Afterwards |
| --- | --- | --- |
| 3ec562a | All 570 live sites, with a main run of 398 s | Verdicts flapped, and etcd was restarted four times |
| 478917b, with pacing and steadier verdicts | All 570 live sites, in 674 s with calibration. One replica was wrongly judged twice not to commit its uploads. | 25 s into attempt 2, a saturated replica was judged lost. 140 live sites were dropped in the keys and shares phases. |

Pacing showed no gain here. Not tried: ranking heartbeats and probes above downloads within a node, and spreading the
downloads that begin when an attempt opens.

## Admission on saturated replicas

The same scenario on 14 or 15 machines, with a monitor of each replica's CPU, packet drops and round trip. Every variant ran once,
and main changed between them (the health verdicts were fixed separately), so only the large effects are attributable.

A 2-core replica moved 100 to 150 MB/s. The tunnel, the guest's network agent and stolen time took about 1.3 of its cores at that rate, and our
processes 0.5. The cost follows the packets: 80 downloads at 2 Mbps, 17 MB/s, already took a whole core. A round needs about 33 GB for each node, so
these replicas are busy for two thirds of it at best. The guess that priorities would help was not pursued: the packets were dropped in one FIFO
behind the kernel's scheduler, and in the upload phase nothing was dropped at all.

### What failed at 3d1cebe

- **Downloads.** The replicas dropped up to 2,000 packets a second. The keys phase took 62 s and the shares phase 23 s.
- **Uploads.** Nearly all uploads ran at once. A checkpoint was one flow among 200 at its peer, and nothing was committed in the first 85 s.

A transfer counted by its measured rate, and under saturation those rates sum to the capacity however many run. Transfers also became urgent at a
ninth of the time left, which the whole 20 Mbps class reached together. The pacing asked for 150 MB/s, more than the node had, so it did nothing.

A native, blocking `py-spy` then paused the workers for seconds. That cost a verdict, and 1,300 sites needed 40 s to reconnect. The rest of that run
is no evidence for the product, except that it never recovered: late checkpoints caused further verdicts. The profile was flat, with socket reads and `pwrite` on top.

### Signals

In every variant a transfer counts by the rate that its site states, so saturation admits no more, and only slow transfers bypass the queue.

| The budget falls when | 3 x 2 cores | 3 x 8 cores |
| --- | --- | --- |
| The throughput is under 89% of the stated rates | No drops, and 570 of 570 sites, but in 765 s. One low sample at the burst put the budget under the slow transfers, and a node idled at 20 MB/s for minutes. | |
| The same, smoothed, with slow transfers exempt and a learned baseline | The budget decayed to 14 MB/s beside 30% idle CPU | Followed the link, with 100 to 5,000 drops a second |
| The CPU is busy, or the probes of the peers miss their rate | No drops. 570 of 570 in 499 s, and in 457 s with the leader killed. | The budget reached 2,091 MB/s on a 300 MB/s link. With 1,800 sites, up to 8,700 drops a second, and the leader lost etcd twice. |
| **The CPU is busy, or the probes of all peers wait 50 ms longer than their minimum** | Hardly any drops | 700 to 2,700 drops a second, with 600 sites |

Both efficiency rules passed a fluid model, at over 90% of the link and at most 1.5 times the minimum of transfers. They failed on real sites, whose probes
overstate a rate by up to twice. The queue is sorted by that rate, so the overstated sites run together and look like a saturated node. A rule that
falls fast and rises slowly then decays. Idle CPU and queueing delay measure the cause directly, and need no baseline.

The third variant overshot because a download counts the bytes that it writes to its socket. Each new one reports megabytes at once, which justifies the
next. The budget also kept its highest value from the previous round's 1 Gbps sites; it now returns to the first value when nothing waits.

### What remains

- A link that limits a node still drops about 5% of its packets during the downloads. The lowest budget, 14 MB/s for each worker, is near what that link carried.
- A program that fills the machine's CPU holds the node at the lowest budget.
- A node without peers has no latency signal. Three times its throughput bounds its budget. Sites that state no rate still reached 2,000 transfers
  in the fluid model, so the budget also falls once 40% more of those move no more bytes. The rule was added after the runs above.
- Sites stay in the queue of their home node. One replica whose host was half as fast set the pace while the others had idle CPU.

### Result

One run of each, with every version compared with the oracle. No live site was cut off in any version.

| Replicas, sample | Source | Cold start | Without a fault | With the leader killed |
| --- | --- | --- | --- | --- |
| 3 x 2 cores, 600 | 572eaaa with the change of e1cb7b1 | 523 s | 414 s | 420 s, at half of the uploads, and absent for 120 s |
| 3 x 8 cores, 600 | 3728bf9 with the same change | 461 s | 417 s | 395 s, during reveal |
| 3 x 8 cores, 1,800 | 44a664a with the third variant | 635 s | 488 s | |

The slow links set the round, so the small replicas are as fast as the large ones. They were 13 to 16% idle over the round without a fault, and dropped no packet.
A leader failure at the start of a round, when they are busiest, was not tried. The run with the third variant on 2 cores was stopped before its
comparison with the oracle, and had one election and one false verdict, which 572eaaa addresses.

## Four jobs in three regions

**The question that one machine cannot answer:** do three 8-core replicas in three regions, 80 ms apart, carry four full-size jobs when the leader's region is lost at the traffic peak?
On one machine the replicas shared 125 GB of memory, one disk and a loopback device without a limit (`four-jobs.md`). They used 43 GB of memory and 36 to 48 GB of staged files, at peaks of 8 to 13 Gbps.
A real replica here has 32 GiB of memory, less than 32 GiB of disk, and a tunnel that carried 290 to 600 MB/s. After the loss, two of them must move the 340 GB of a period, which is 285 MB/s each on average.

### Method

`benchmarks/separate_machines/four-jobs.toml` ran on 18 virtual machines: three replicas of 8 cores, 32 GiB and 24 GB of free disk, and 15 site machines with 90 cores, which were at most 64% busy.
Each region had one replica and a third of the sites. The kernel shaped each site's rates, the network added the round trips, and the two slowest classes of link reset as in the simulator.
Sites choose their node by a hash, so two thirds of them were 80 ms further from it. The loss is a silent partition of the leader's machine, for good. **The sites of its region stay**, so two replicas carry the whole load.
With a third of the sites lost too, the attempts would abort by `min_survivors` (`scenarios/alliance-regions.toml`). Both remaining replicas compared every version on their own disks with the oracle.

Plain TCP into a replica reached 600 to 790 MB/s, and its disk wrote 370 to 420 MB/s. The tunnel is one thread for both directions, and saturated at 450 to 650 MB/s of this traffic.
The hypervisor took 0.4 to 1.4 of a replica's cores on average, and up to 5.5 for 10 s, which also inflates the CPU times. The second and third runs shared other machines than the first, with older processors. Their tunnels saturated at 250 to 450 MB/s.

### The first result, at 665bac18

All twelve versions were right. The run **failed**: 57 live sites were cut off, and the checker counts the abort in period 3 against P6.

| All four jobs | Period 1, a cold start | Period 2, leader lost 65 s into the first job's uploads | Period 3, two replicas |
| --- | --- | --- | --- |
| Seconds of a round | 471 to 550 | 497 to 577 | 527 to 575; 321 + 305 with the retry |
| Seconds since the job's previous version | | 566, 567, 590, 707 | 580, 611, 630, 697 |
| Live sites cut off, all at 2 Mbps | 2 | 54 | 1 |
| Aborts | 0 | 0 | 1, `uploads_deferred` |
| Elections without a fault | 1 | 0 | 0 |
| Core-seconds | 2,716 | 1,733 | 1,326, and 107 on the lost replica |
| GB from sites; to sites; between replicas | 161; 372; 34 | 157; 221; 28 | 156; 150; 26 |
| Peak Gbps from sites; to sites | 6.5; 9.4 | 6.9; 9.2 | 7.9; 5.7 |
| A replica's peak GB of memory; of files | 15.3; 14 | 15.9; 13 | 15.9; 13 |

| Finding | Evidence | Change |
| --- | --- | --- |
| A new leader planned without any site's rates | It committed an early plan 0.4 s after its election. No upload was narrow, so sites at 2 Mbps had to send 73 MB instead of about 58, and 54 of 65 missed the deadline. A measured plan had the same fault. | Both plans wait for the report of each site that is still changing nodes, for at most one failover (`test_new_leader_plans_only_after_it_has_the_rate_of_a_site_that_changes_nodes`). |
| The cold start's allocations probably cost the leader its term | Each node allocated 6 GB of upload memory within 10 s, on up to 32 threads. Its idle fraction fell to 5%, and its 2 s timer was 1.8 s late. Nothing was profiled at that moment. | Two allocations at a time |
| The slowest uploads waited for disk space | Sites at 2 Mbps waited up to 110 s before their first byte. Uploads at 5 Mbps of an earlier job had reserved the budget. | A narrow upload may use 85% of the space instead of 70%. |
| A refusal for space discarded another job's upload | All jobs share a site's node. 15 to 40% of the uploads at 5 Mbps that began at once were sent to two nodes, also in period 1, and no mirror existed. | After `no_space`, a site stays while its node holds another job's upload. |
| Uploads that lacked only bandwidth got `no_space` too | By reading. In most attempts, half or more of the fast sites changed nodes while they waited. | They get `busy`. |

I first took the tunnel for the only limit, because it was saturated and dropped up to 5,000 packets a second. The waits of the slowest sites, which bypass the bandwidth budget, then showed the disk.

The abort was the design's choice. A site at 2 Mbps had dropped out in period 2, while it prefetched its next job's model, and returned with 66 MB to fetch. The leader waited for it, and repeated the attempt to count everyone.
The lost replica had little part in that. The same kind of site delayed the report phase of the attempt that lost 54 sites.

### The second result, with those five changes

The source was 6f0cc294 with 36c2ccf7 and ebe05c60. The run had two periods, and was stopped during a retry in the second. All seven versions were right. It **failed** again, for another reason.

Period 1 cut off no site and had no election without a fault, with rounds of 442 to 565 s and 2,922 core-seconds. The leader was lost while three jobs uploaded and every link was saturated.
Then 280 sampled sites on the two *fastest* classes of link made no progress for five minutes. Two jobs published after 596 and 597 s without 20 live sites each. One deferred its uploads, lost 9 sites, and published 996 s after its previous version.
The fourth reached its deadline of 600 s in the publication, and aborted.

| Finding | Evidence | Change |
| --- | --- | --- |
| Prefetches for the next period starved the open attempts' downloads | The queue ordered downloads only by their duration. With a full link the budget was at its floor, and prefetches at 20 Mbps always came before sampled sites at 100 Mbps or more. | A prefetch follows every download of an open attempt, and a fast one no longer becomes urgent near another attempt's deadline (a25a8109). |
| Prefetches also competed with the uploads | During the upload peaks a node sent 100 to 200 MB/s, and the link was idle at the end of each period. | Fast prefetches pause while uploads wait on a full link (9777ab9a). |
| A refused mirror was repeated on all 32 streams at every heartbeat | Most connections to the peer's core were less than 9 s old, and TLS handshakes were a tenth of the core's samples. | After a failure, one empty request goes first (9777ab9a). |
| An attempt that is still in its report phase at the extended upload deadline has 15 s for four small sums and the publication | These took 11, 12 and over 15 s at 80 ms. | None. It needs a site that reports that late, under an early plan and after a failover. |

### The closing result, at ebe05c60

All eight versions were right, **no live site was cut off, and the checker passed. The period of 600 s was missed.** The machines were those of the second run, and the run was not repeated.

| All four jobs | Period 1, a cold start | Period 2, leader lost while three jobs uploaded |
| --- | --- | --- |
| Seconds of a round | 465 to 478 | 444; the others 364 to 377, and then a retry of 422 to 567 |
| Seconds since the job's previous version | | 537, 858, 966, 1,062 |
| Aborts | 0 | 3, `uploads_deferred`, all before the loss |
| Seconds from the last upload to the version | 11 to 15 | 14 to 21 |
| Seconds of the period; core-seconds | 768; 2,817 | 1,046; 3,017, with parts of the third rounds |
| GB from sites; to sites; between replicas | 158; 300; 31 | 195; 303; 34 |
| Peak Gbps from sites; to sites | 7.4; 7.2 | 3.8; 6.2 |
| A replica's peak GB of memory; of files | 14.8; 14 | 16.2; 14 |

In period 2 the hypervisor took 3.4 of one replica's 8 cores on average, and that replica moved about 180 MB/s. The leader's link was saturated too. Downloads therefore lasted over 330 s, and three jobs deferred their uploads.
Sites stay in their own node's queue, although the third replica had capacity for part of that time. The retries then uploaded together, and the leader was cut off 110 s after the first had opened.
**The election took 44 s,** against 3 to 4 s in the earlier runs. One remaining replica had four cores waiting for its disk in that time, and the other was the slow one. The cause was not established.
So this run does not show whether the changes would keep the period on the first run's machines. Against the second run, on the same machines, the cold start's longest round fell from 565 to 478 s. No change was measured by itself.

### Where the time goes

Times are from the attempt's opening. Shares are up to the time at which 90% of the survivors had uploaded. The limit of the links is the slowest survivor's delta, training and narrow upload at its nominal rates.
The nodes' limit is lower with three of them: the 440 GB that cross their links in period 2 of the first run take about 290 s at 500 MB/s each, and 440 s with two.

| | First run, `default` version 2, leader lost | Second run, the same | Closing run, `default` version 1 | Closing run, `demand` version 2 | Closing run, the retry of `default` version 2, leader lost |
| --- | --- | --- | --- | --- | --- |
| Round; limit of the links, s | 546; 382 | 596; 412 | 476; 261 | 444; 428 | 422; 381 |
| `keys`: 50%; 90%; last, s | 0.7; 0.9; 13 | 0.5; 0.5; 1.0 | 1.2; 2.2; 6.0 | 0.5; 1.0; 2.2 | 0.5; 0.7; 3.5 |
| `shares`: 50%; 90%; last, s | 14; 15; 19 | 16; 17; 17 | 7.0; 7.4; 8.4 | 3.6; 4.1; 6.5 | 19; 20; 21 |
| `download`: 50%; 90%; last, s | 62; 116; 137 | 46; 154; 580 | 1.3; 78; 132 | 72; 215; 329 |  |
| `report`: 50%; 90%; last, s | 80; 134; 182 | 62; 174; 594 | 16; 97; 184 | 94; 239; 351 | 25; 25; 27 |
| `bound_reveal`: 50%; 90%; last, s | 184; 184; 185 | 587; 587; 588 | 193; 193; 195 | 353; 353; 356 | 30; 31; 34 |
| `upload`: 50%; 90%; last, s | 263; 428; 538 | 149; 434; 588 | 343; 444; 458 | 184; 340; 428 | 254; 369; 404 |
| `commit`: 50%; 90%; last, s | 273; 456; 541 | 178; 464; 587 | 354; 454; 466 | 191; 372; 436 | 263; 381; 410 |
| `vector_reveal`: 50%; 90%; last, s | 542; 543; 544 | 590; 590; 591 | 468; 469; 472 | 438; 439; 440 | 415; 415; 417 |
| Publication, s | 7.4 | 8.0 | 11 | 16 | 17 |
| A model's request until its headers: median; 99%, s | 0.7; 15 | 2.1; 15 | 1.0; 15 | 2.4; 15 | 0.8; 15 |
| `GET /v1/versions`: median; 99%, s | 0.2; 1.6 | 0.2; 4.1 | 0.2; 1.3 |  | 0.1; 3.4 |
| An upload's request: median; 99%, s | 26; 254 | 31; 294 | 26; 152 | 30; 279 | 26; 247 |
| Sites transferring; training, % | 19; 4 | 24; 4 | 20; 4 | 24; 6 | 21; 0 |
| Sites waiting for a node's download slot; upload slot; checkpoint, % | 10; 6; 2 | 11; 2; 4 | 0; 16; 3 | 23; 0; 4 | 0; 34; 7 |
| Sites waiting for other sites' reports; uploads, % | 24; 34 | 3; 52 | 36; 20 | 3; 39 | 1; 30 |
| Replicas with a runnable thread; on disk; waiting for links, % | Not measured | 62; 0; 24 | 70; 1; 29 | 68; 0; 31 | 69; 1; 14 |
| The last 10% at 1,000; 20; 5; 2 Mbps up | 0; 0; 1; 55 | 12; 4; 0; 37 | 0; 0; 5; 51 | 6; 9; 0; 42 | 48; 7; 0; 0 |
| The last site: uplink; transferring; waiting for a slot; for others, s | 2 Mbps; 425; 47; 54 | 1000 Mbps; 6; 548; 2 | 2 Mbps; 347; 26; 75 | 2 Mbps; 414; 2; 1 | 1000 Mbps; 4; 370; 6 |

The sites mostly wait: for each other, and then for a node's slot. The replicas' own processes used 1 to 3 of their 8 cores during the uploads, and the tunnel about 2. The last sites are those at 2 Mbps, unless a node is saturated; then they are the fastest, which queue last.

### The answer, and what stands in the way

On these machines, three replicas **do not reliably carry four jobs every 600 s**. They publish right versions through the loss of a region, but late.

- **The nodes' links.** With about 500 MB/s for both directions together, two replicas published every 580 to 697 s. With 180 to 400 MB/s, three did not keep the period. A duplex 10 Gbps link was not available.
- **The disk.** With 24 GB free, mirrors were refused in every period, so a site that changes nodes repeats its upload. A loss late in the slowest uploads was not run.
- **Placement.** A slow replica keeps its third of the sites, and sets the pace.
- **CPU** was 1,330 to 1,730 core-seconds in the first run's later periods, against the target of 800, but was not the limit. Nor was memory.

## The harness for runs with a degraded replica

A run at 77a4df36 passed `report.py` although a live site was cut off, because the checker did not yet compare the sample with the survivors. It does now, and excuses a site whose own transfers outlast the window.
That excuse allows twice a link's nominal time unless a fault is recorded, and a throttle from outside leaves no record. A 2 Mbps site that a throttled replica delayed could therefore pass.

| Option | Result |
| --- | --- |
| Pass each throttle's times to `report.py` | Not built: a forgotten one makes the run pass. |
| Give the checker no link rates | It also fails for a site whose link is really too slow, and for a deferral in the first round. |
| **Record only a transfer's first measurement** | The checker projects the transfer at the link's nominal rate, which the kernel keeps constant. |

Rehearsed in network namespaces on one loaded machine, with 48 sites, 400,000 parameters and no added delay:

| Run | Result |
| --- | --- |
| One job; a follower at 3 Mbps, then the leader cut off and reconnected; stopped in attempt 9 | Passed with 8 versions |
| Four jobs; the leader cut off for good; stopped when two jobs had published version 3 | Passed with 2 periods |
| Four jobs to their last version | Passed |
| Four live sites' uplinks lowered to 150 kbps | **Failed:** `P6: version 2 omits the live sites=[10]` |

A stopped run is checked up to the first SIGTERM, because the attempts after it lack their sites. A blob that only a lagging replica lacks is no loss.
The first rehearsal waited 90 s for nodes that had exited at once, so `machine.py` now reports such an exit. Cutting times to milliseconds made a site machine's compressed history 35% smaller.
