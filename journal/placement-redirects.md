# Placement: a node redirects a transfer to the peer that would finish it first

This design was rejected, and exists only in commit 7ace2a5f, with the tests that this file names. [A bad day](bad-day.md) has the comparison.

## The problem

A hash chose each site's node. A replica at 250 Mbps kept its third of the sites, and the round took 591 s and cut off a live site, against 377 s for the links of 2 Mbps
(a delta of 32 MB, 60 s of training and an upload of 51 MB). A node carries about 15 GB of uploads in 200 s, so any link below 600 Mbps is a bottleneck. A verdict came only below about 200 Mbps.

## The design

| Decision | Why | Rejected |
| --- | --- | --- |
| The transfer moves, and the session stays. | The leader sees no departure, other jobs keep their uploads, and an unreachable target costs the site nothing but one request. | Moving the session. |
| Capacity is the throughput while the transfers get far less than their sites state, compared with the peers. | It covers link, disk and CPU, needs no probe traffic, and pacing does not lower it. | Throughput alone: a paced node looks slow. Peer probes: they stop at 43 Mbps. |
| The estimate doubles every two liveness timeouts. | An unloaded node shows no upper bound, so it must be tried again. | A hold time, which is a verdict again. |
| Cores exchange loads by request, only while a redirect is possible. | Aggregators have no hub for health reports. An idle cluster sends nothing, and a silent peer is no target. | Adding loads to `LeaderUpdate`. |
| A download's progress excludes the unacknowledged bytes (`TIOCOUTQ`). | Pieces of 1 MiB and socket buffers hide 4 to 20 s of a slow link. | |
| A running transfer is stopped by a reset, and its site asks again. | It is the path of any broken connection. A plain close would first send the kernel's buffer. | |
| The site names the nodes that it avoids. | One parameter prevents loops, covers sites with one route, and tells the target which prefix is slow to copy. | A counter of redirects. |

One verdict is deleted: a link that carries one full transfer (43 Mbps in the main job) is no longer degraded for moving less than its share of the round.
In `tests/protocol/test_health.py`, `link_below_its_share` moved from the slow cases to the excused ones, and `link_below_one_flow` replaces it.
The expected failure `test_slower_replica_has_its_share_of_the_sites` counted sessions of a model of four parameters. Sessions do not move in this design, so `tests/deterministic/test_placement.py` replaces it.

A site still moves its session if a transfer stays below half of its rate for 5 s. It is the only remedy for a fault between one site and one node, and for a node with one or two transfers.

## Each change's own gain

All in virtual time, one seed. "20 sites" is the cold round of `test_placement.py`, whose good day takes 413 s.

| Change | Point | Without | With |
| --- | --- | --- | --- |
| Redirects | 20 sites, a follower at 250 Mbps from the first upload | 535 s, 3 cut off | 420 s |
| Redirects | 20 sites, a replica returns, and the two others have 500 Mbps | 923 s, one abort | 440 s |
| No verdict for a link below its share | `follower:link=150@120` (unpaired: the harness changed its size in between) | 40 moved sessions, 3.3 GB repeated | none; 0.1 GB |
| A starved slow upload counts alone if the link has a queue. Incoming mirrors had filled that link. | 20 sites, 150 Mbps | 445 s | 424 s |
| A slow link's upload stays if its mirror lags, and late commits do not change the mirror's node | 20 sites, all nodes at 900 Mbps | 500 s | 468 s; 457 s before placement (unpaired) |
| One connection and a short grace for a slow node's prefix, with the stricter thresholds below | 20 sites, 100 Mbps after 60 s | The node lost its links, and two sums were rebuilt | 429 s |

## What failed

- **A ratio of 0.75 against the best peer, confirmed twice.** It was right in virtual time, except where three sites overstated their rates. On real processes at a load of 50 to 80, the sites' own
  CPUs lowered all nodes' ratios to between 0.3 and 0.9 at random, and hundreds of transfers moved in a round without a fault. A node that had just redirected had no samples, reported a ratio of 1,
  and so made the next one look saturated. Now a node needs half of the worse peer's ratio, or a queue on its link, three times in a row, and peers report their lowest ratio of 15 s.
- **Moving every slow link's upload off a node whose commits lag.** Under a common overload the mirrors lag too, and two uploads repeated a quarter of their bytes.
- **Copying a slow node's prefixes like a distant one's.** Up to 32 connections for each starved its links, and the site's request timed out after 30 s and discarded the copy.

## At full size

`alliance.toml` with a follower at 250 Mbps in the second round, on one loaded machine, with the first thresholds: 404 s without the fault, and **417 s** with it, against 537 s before (unpaired).
The limit of the links was 385 s. No site was cut off, and both versions were right. The last 10% of the sites were on links of 2 Mbps but for five, and the publication took 10 s.
The slow node redirected 178 downloads 7 s after the opening, and 140 uploads 8 s into their phase.

With the final thresholds, in three regions, a cold round whose follower fell to 150 Mbps at a tenth of the uploads took **414 s**, and cut off no site (`benchmarks/slow_replica.py`, one loaded run).
No node logged a redirect in the 7 minutes before the fault. The slow node then redirected 155 uploads at once. From a minute later the peers sent it about 80 waiting ones, as its estimate grew.

## The sweep

`python -m tests.deterministic.replica_sweep --rounds 2`, seed 0, the round with the fault. "Before" is 3a48a5dd. The last column includes the other changes up to 98d95a03, which shorten the good day.

| Point | Before: round; cut off; GB uploaded; moved sessions | With redirects |
| --- | --- | --- |
| `follower:link=4000` | 335 s; 0; 41.3; 0 | 311 s; 0; 40.0; 0 |
| `follower:link=50` | 340 s; 0; 41.2; 13 | 313 s; 0; 40.1; 13 |
| `follower:link=150` | 480 s; 0; 41.3; 7 | 326 s; 0; 40.2; 4 |
| `follower:link=250` | 424 s; 0; 41.5; 4 | 319 s; 0; 40.2; 2 |
| `follower:link=400` | 376 s; 0; 41.5; 0 | 318 s; 0; 40.1; 0 |
| `follower:link=700` | 336 s; 0; 41.4; 0 | 311 s; 0; 40.3; 0 |
| `leader:link=50` | 334 s; 0; 41.3; 27 | 316 s; 0; 40.1; 38 |
| `leader:link=250` | 577 s; 11; 36.1; 13 | 324 s; 0; 40.5; 4 |
| `leader:link=400` | 573 s; 4; 37.2; 0 | 320 s; 0; 40.4; 0 |
| `follower:link=50@250` | 346 s; 0; 45.3; 13 | 315 s; 0; 40.0; 13 |
| `follower:link=250@200` | 371 s; 0; 41.3; 0 | 319 s; 0; 40.1; 0 |
| `leader:link=100@300` | 393 s; 0; 41.3; 0 | 318 s; 0; 40.0; 0 |
| `follower:disk=0.8` | 338 s; 0; 41.3; 0 | 313 s; 0; 40.0; 0 |
| `leader:disk=0.8` | 349 s; 0; 41.3; 0 | 322 s; 0; 40.0; 0 |
| `leader:disk=3` | 334 s; 0; 41.3; 27 | 309 s; 0; 40.0; 34 |
| `leader:mibps=8` | not run | 317 s; 0; 41.9; 34 |
| `follower:mibps=20` | not run | 318 s; 0; 42.2; 13 |
| `follower:cpu=300` | 340 s; 0; 41.3; 13 | 314 s; 0; 40.0; 13 |
| `leader:cut=200@280` | not run | 320 s; 0; 40.1; 34 |

The round now ends before `leader:cut=200@330` starts, so `@280` replaces that point. It ran on e02b30b1 with redirects.

## What stands in the way

- **Repeated bytes cannot always be avoided.** A node at 100 Mbps cannot hand over its prefixes faster than their sites repeat them. Only mirrors avoid that.
- **A node that stays slow is tried again.** At 250 Mbps it got 19 uploads after 90 s, and redirected about as many 15 s later. Slow links' transfers that have moved do not return.
- **Small samples give weak evidence.** Without a queue on the link, a node needs eight starved transfers. An idle node gets waiting transfers only once its share exceeds nine.
- **The leader knows only sessions.** If the node of a redirected upload fails, the site notices when the cluster omits that node, but gets no failover's extension of its deadline.
- **A lost reset** leaves a redirected download waiting for its timeout of 30 s. No simulator here drops packets at a full queue, so real TCP is untested.
- **If all nodes are overloaded, the sites' rates still fall,** as before.
