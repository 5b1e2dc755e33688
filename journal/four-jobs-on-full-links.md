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

## What stands in the way

- **Sites take a full node link for their own slow link.** At 300 MB/s and seed 2, up to 52 of the 72 other sites still count as slow. They prefetch twice, their transfers are exempt from the budget, and no running transfer is preempted.
  The target is missed there. A rate that a site measures while its node's link is full should be only a lower bound, but no message tells the site.
- **Uploads at 5 Mbps are exempt from the budget** once they need a third of the time left. In four jobs they demand 450 MB/s, and the 2 Mbps uploads share the link with them.
- **Deferrals** were a symptom: they appeared only in runs with that loop. The retry reuses the sites' results, so it repeats no download and no training.

## Not done

- A slow site that is sampled before it holds the model, with jobs back to back: seeds 0 to 22 of `test_two_jobs_cut_off_no_slow_site` passed three versions at 3a48a5dd, and the further seeds that fit into two minutes passed one.
  Without a failing case, nothing was changed. By reading, `_find_unprepared_sites` stops waiting `round_seconds` after the previous opening, even if another job held the site's downlink for most of that time.
- The estimate of an upload's end still omits its wait behind the site's other jobs. At capacity 2, two uploads at 5 Mbps last about as long as one at 2 Mbps, so the main job's estimate is already that late.
  A correction needs the other job's remaining bytes in the report.
