# Four jobs on full node links (PROM-96, K66)

## Problem

On separate machines, with the leader lost at the peak, a job's versions were 537 to 1,062 s apart (`separate-machines.md`).
A node's link carried 250 to 650 MB/s in both directions together. The target is 600 s, or 1.25 times the links' limit, with no live site cut off.

## The limit

With `n` remaining nodes whose links each carry `C`, a period needs at least

    max((U + D + 2 R) / (n C), download + training + upload of the slowest site)

`U` is the uploads, 157 GB. `R` crosses two nodes' links: 26 GB of checkpoints and models. `D` is the downloads: 150 GB in period 3 of the first run, where most sites need a whole model,
and about 86 GB once they hold recent versions (calculated from `catch-up-deltas.md`). The slowest site needs 382 s, or about 260 s if it has fetched its delta before the opening.

| `C`, MB/s | 650 | 400 | 300 | 250 |
| --- | --- | --- | --- | --- |
| 359 GB over two nodes, s | 276 | 449 | 598 | 718 |
| Target, s | 600 | 600 | 748 | 898 |

Openings stay on their grid after a late round (`transitions.open_attempt`), so nothing drifts. An interval is therefore 600 s plus the growth of the round's duration, and only the mean can be 600 s.
Jobs that start together move to their staggered slots in period 2, which adds up to 90 s once.

## Method

`python -m benchmarks.four_jobs` runs the production code in virtual time: four samples of 20 from 80 sites, 500,000 parameters, and every duration as at full size. The leader is isolated 260 s into period 2.
**All figures below are simulated, single runs, and converted to full size.** A run takes 5 to 10 minutes, so there were few.

The model is coarse. One site stands for 30, and one fast transfer can fill a node's link, so the bandwidth budget admits one to three transfers. There is no congestion control, no dropout and no upload memory;
a disk of 36 GB stands for 24 GB and that memory. Its first version let fast flows take five times a slow one's share and left the budget's floor above the link's rate. It collapsed at every rate, and was discarded.

## Where the bytes went

Counting the downloads by purpose showed a feedback loop:

1. A full node link lowers the rates that sites measure. A link of 20 and 5 Mbps counts as slow below 3.7 Mbps up, and 30% of the sites have one.
2. A slow site refreshes the models of all its idle jobs, and prefetches a version that will be outdated.
3. The node took those downloads for urgent and exempt from its budget, because it compared them with the time left in the *open* attempt. So the link stayed full.

At 220 MB/s, refreshes took 40 to 55% of the links for over 600 s, and the sampled sites' downloads less than 15%. The real runs sent 300 to 372 GB in a cold start that needs 192 GB and its prefetches; their bytes were not counted by purpose.

## Changes

| | Change |
| --- | --- |
| A | In the pause before a slot, all announced sites fetch the head, which is their base. Before, only slow links did, so the links idled and were then full at the openings. It uses the cold start's hint, and costs no byte. |
| B | Only a slow *downlink* refreshes. A node serves a refresh last, within its budget, and never on a full link. A prefetch is judged by a whole window. Downloads of several jobs start by their latest starts, not by their durations. |
| C | Fast prefetches pause on a full link during any upload phase. Before, an upload had to wait in the queue, which the slow ones never do. |
| D | Mirrors of narrow uploads may fill the disk to 77.5% instead of 35%, if at most a quarter of the sample is narrow (K66). They have their own batches, so that a refusal of the others does not stop them. |
| E | On a full link, only those uploads are mirrored. |

Added in turn, at 3a48a5dd, 300 MB/s and seed 0. This series counted a mirror's bytes at a thirtieth, so it **omits the cost of D**, which is 13 GB on two links, or 7% of a period.

| | Longest interval in period 2; 3, s | Longest round, s | GB to sites in three periods |
| --- | --- | --- | --- |
| Before | 689; 679 | 483 | 744 |
| A and B, without the pause of refreshes outside upload phases | 719; 608 | 396 | 643 |
| With C | 682; 630 | 381 | 595 |
| With D | 567; 693 | 333 | 567 |

With the mirrors at their full weight, at 657492f7:

| | Longest interval in period 2; 3, s | Mean interval, s | Longest published round, s | Aborts | Cut off in published rounds | GB to sites |
| --- | --- | --- | --- | --- | --- | --- |
| 400 MB/s, seed 0: before | 743; 559 | 563 | 465 | 0 | 0 | 675 |
| All but A | 598; 650 | 566 | 369 | 0 | 0 | 543 |
| **All** | 588; 604 | 537 | 309 | 0 | 0 | 554 |
| 300 MB/s, seed 2: before | 1,598; 1,156 | 829 | 587 | 5 | 11 | 1,035 |
| All but A | 830; 1,187 | 838 | 594 | 3 | 0 | 772 |
| **All** | 680; **1,306** | 689 | 572 | 1 | 0 | 832 |
| All, and a prefetch states its peak rate (not kept) | 702; 1,221 | 683 | 535 | 1 | 0 | 753 |

The 1,306 s are one job, whose attempt reached its deadline in period 3, while other jobs' prefetches took half of the two links. The other three had at most 772 s. Runs that last longer also send more bytes.

At 220 MB/s and seed 1, the cold start's last version came at about 1,060 s without E and 940 s with it. Without E, mirrors took up to 180 MB/s on each end, probably because many sites were narrow.
Before all changes, with the lighter mirrors, it came later than 1,100 s. Those runs were stopped in period 2. The parts of B were not measured separately.

On real processes, `alliance-four-jobs-small.toml` published all twelve versions through its kill, with no abort and no site cut off, in periods of 68, 62 and 56 s (one run at a load of 50; its nodes' links have no limit).
One job's good day was not timed. Without a pause, A does not apply to it.

## What stood in the way before the weights

- **Sites take a full node link for their own slow link.** At 300 MB/s and seed 2, up to 52 of the 72 other sites still count as slow. They prefetch twice, their transfers are exempt from the budget, and no running transfer is preempted.
  The target is missed there. A rate that a site measures while its node's link is full should be only a lower bound, but no message tells the site.
- **Uploads at 5 Mbps are exempt from the budget** once they need a third of the time left. In four jobs they demand 450 MB/s, and the 2 Mbps uploads share the link with them.
- **Deferrals** were a symptom: they appeared only in runs with that loop. The retry reuses the sites' results, so it repeats no download and no training.

## With placement by weights

The benchmark now scales a download's pieces, and the throughputs that the weights compare: it had counted checkpoints at 30 times their size there. That also changes which jobs open together,
so these single runs **are not comparable with the tables above**. The leader is lost in all of them.

| | Change | How it showed |
| --- | --- | --- |
| F | A congested node keeps half of the weight if all its peers were congested within a quarter of a round, at less than twice its throughput. | Equal nodes fell to 0.18 to 0.40 in turn. Up to 12 of about 60 admitted uploads moved in 30 s, to a node that was no faster. |
| G | A node tells its sites of a standing queue. That time counts half in a transfer's rate, but raises no rate, and a slow transfer then changes no node. | Up to 45 of the 72 other sites counted as slow, and up to 19 changed their node in 30 s. |
| H | A path's base latency does not age while the node carries at least its share of the rounds. | After 300 samples on a full link, the queue became the normal latency. |

**The stated cause was a consequence, and H is the main fix.** Counting each node's signals showed that `is_link_full` ended after about 300 s of overload, with the link still full. The budget then grew and the prefetches resumed.
They took over half of the links from the open attempts, and only then did the sites measure slow links. G alone kept the false slow links at 0 until that moment, and had 49 four minutes later.

| 300 MB/s, seed 2; the target is 748 s | Longest interval in period 2; 3, s | Mean, s | Aborts | Cut off | Most false slow links |
| --- | --- | --- | --- | --- | --- |
| The weights, at feb0c246 | 692; **1,741** | 879 | 5 | 4 | at least 45 |
| With F (stopped at 1,600 s) | | | | | 22 and rising |
| With F and G (stopped at 2,000 s) | | | at least 1 | | 49 |
| With an H that one sample of a less busy node could undo | 638; 758 | 564 | 0 | 0 | 25 |
| **With F, G and H** | 649; **692** | 577 | 0 | 0 | 0 from 1,450 s on |

| Other runs with F, G and H | Target, s | Longest interval in period 2; 3, s | Mean, s | Aborts; cut off |
| --- | --- | --- | --- | --- |
| 400 MB/s and a follower at a third, seed 0 | 842 | 745; 720 | 616 | 0; 0 |
| 300 MB/s, seed 1 | 748 | 631; 720 | 559 | 0; 0 |
| 400 MB/s, seed 0 | 600 | 573; **615** | 537 | 0; 0 |
| 300 MB/s, seed 2, with the stricter congestion and moves of 72e7a37f | 748 | 584; 655 | 552 | 0; 0 |

The gain of F in time was not measured by itself, nor H without G. One job's sweep is unchanged: `follower:link=250` takes 338 s, `leader:link=250` 341 s and `follower:link=50@250` 342 s.

A pure lower bound was rejected for G on paper. Four jobs keep the links full nearly all the time, so a site whose link had collapsed would never be found. With a factor of 2, a link that falls from 20 to 2 Mbps reports 4,
which is slow. The signal is the probes' queue alone, because slowed transfers would confirm their own stale rates if the sites shared a bottleneck.

## The cold period on separate machines

At d15f8f35, without a fault, the rounds took 501 to 588 s and cut off one live site. From the histories of its 205 uploads at 2 Mbps:

| Changes of the node | Uploads | Median; longest, s | Mean MB sent |
| --- | --- | --- | --- |
| 0 | 72 | 274; 290 | 59 |
| 1 | 23 | 273; 296 | 61 |
| 2 or more | 110 | about 320; 392 | 69 |

So fast uploads starved the slow ones little: 59 MB need 236 s. Only about 200 models were fetched in the first 90 s of the uploads, and almost none in the next 90 s. The cost came from the moves.
About 210 followed two falls of an equal node's weight. About a sixth of the link resets moved an upload too, probably because a reconnection was hedged after 1 s. A site with an admitted upload now waits the usual 3 s; that gain is not measured.

## Slow sites in several jobs

Both were known from reading, and now have a case with `round_seconds=60`.

- **A prefetch behind another job's.** Earlier seeds had models of 32 s. With 36 s, seeds 1 and 2 of 0 to 4 cut off a site, and one attempt aborted: both jobs had announced the site, and the second one opened before its model had arrived.
  A job without a cadence now waits for up to a second `round_seconds` if another job competes. Seeds 1 to 6 then cut off nobody. It costs those openings about 20 s. Test: `test_back_to_back_job_awaits_a_prefetch_that_another_job_has_delayed`.
- **An upload behind another job's.** With trainers of 38 s and two uploads of about 10 s on one uplink, the later job cut off the site in every round. A report now states the competing bytes, and the leader adds them to its estimate.
  The first round then defers its uploads, and later ones plan early. With trainers of 34 s it does so too, although both uploads had just fitted. Test: `test_competing_uploads.py`.

## What stands in the way

- A policer that builds no queue, or a single node, gives no signal for G. The prefetches do not pause then either.
- A node whose peers are all congested still counts as slow below half of their throughput, so its admitted uploads move to nodes that are no faster for them: 12 in 30 s with the follower at a third.
- If every path of a busy node becomes longer at once, H keeps its link "full" until the node has been less busy for 300 samples.
- **A slow site that returns without its model** holds a round of 60 s for 22 s, and is then left out. A restarted site assumes twice its rate until it has watched its link for a third of the window.
  A tighter bound would cut off sites whose probes a node has slowed, so it is unchanged, and `test_site_that_returns_without_its_model_is_counted_or_holds_no_round` is expected to fail.
