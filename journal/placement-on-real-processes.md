# Placement on real processes: healthy nodes lost their weights

## The problem

The weights of [placement-weights.md](placement-weights.md) were tuned in virtual time. On real processes, healthy replicas fell as far as 1/32 without a fault. With four jobs on separate
machines, two of three equal nodes counted as slow, about 106 uploads at 2 Mbps were interrupted twice, and one live site was cut off.

A trace of each core's signals, every 2 s, showed the causes (`benchmarks/slow_replica.py --divisor 2 --sites 1200`, one machine at a load of 15 to 110).

| Cause | Evidence | Change |
| --- | --- | --- |
| Prefetches and refreshes wait by design, and counted as congestion. | All three nodes reported it before the first attempt. | Only transfers of an open attempt count. |
| An idle cluster's last probe included a handshake, so `is_link_full` stayed set for 100 s. | That node's budget fell from 84 to 28 MB/s, and its weight to 0.08. | An idle core has no full link. |
| Any queue behind a budget that had not grown counted, and jitter stops that growth often. | Healthy nodes had queues of 5 to 30 s, far within the phase. | The queue must outlast the pacer's target, and half of the rest of the phase. |
| A growing budget excused any queue, but socket buffers make a throttled link's budget grow too. | The second step at 200 Mbps came after 18 s. | Growth only doubles the expected throughput. |
| Busy peers or a busy event loop delay all probes. | Healthy: 87 of 89 MB/s stated. Throttled: 20 of 80. | A standing queue counts only if the stated rates exceed the throughput by a quarter. |
| Each step multiplied by a ratio that the previous step had lowered. | 0.34, 0.08, 0.03 within 10 s | The target follows from the peak throughput under congestion. Otherwise a weight halves every 15 s. |
| A ratio just below 0.7 made a node slow at once. | Most false first steps were to 0.34, 0.35 or 0.69. | Above 1/2, it must last 15 s. No majority is ever slow. |
| Recovery was quick only if both peers were congested. | 5 minutes on separate machines | One congested peer suffices. Each relapse doubles the delay of the first rise. |
| A slow link's upload left a slow node at once, on the assumption of a mirror. | Mirrors were refused for space, and uploads restarted after 30 MB. | No upload moves while it gets 80% of its rate. |

By reading: a node that is being cut off fails its peers' probes while its last report shows load. It now returns with its full weight after a liveness timeout of absence.

The signals changed together, so their separate gains were not measured. Each has a unit test.

## Repeated bytes

A slow node's prefix is now copied on one connection for as long as that outpaces its site, as in [placement-redirects.md](placement-redirects.md). In virtual time, with 20 sites and a follower
at 150 Mbps from 30 s into the uploads, the sites send 42.3 GB instead of 44.5, where a good day has 40.2. The round takes 424 s either way.

That gains nothing on a slower link: 46.6 GB at `follower:link=50@200` and 50.4 GB at `leader:link=100@200`, against 41.3 on a good day, with and without it. Both rounds take 343 s, or 8 s more than the good day.
A link of 100 Mbps moves 1.7 GB in the remaining 135 s, and 9 GB are repeated, so only mirrors of all uploads could avoid that. They would double the nodes' traffic on every good day.

## The lowest weight

`leader:link=100` took 527 s in virtual time, because the few sites whose hash kept them on the node at 1/32 saturated its link, and no lower weight existed.
All sites now avoid a node with that weight, which gives 334 s. `follower:link=100` then takes 340 s, and `follower:link=150@120` 343 s.

## The verdict for a link below its share

It is deleted: a link that carries one full transfer, 43 Mbps in the main job, is not degraded. It made no difference in two paired runs in virtual time (`leader:link=100`, and the follower above).

## Results

Virtual time, seed 0, the second round, on intermediate commits of this work. The good day takes 335 s. No site was cut off.

| Point | Round, s | GB from the sites |
| --- | --- | --- |
| `follower:link=50`, `150`, `250`, `400`, `700` | 340, 339, 338, 337, 336 | 41.3 to 41.4 |
| `follower:link=250@200` | 338 | 41.3 |
| `follower:mibps=20` | 340 | 42.8 |
| `leader:link=60`, `250`, `400` | 333, 340, 339 | 41.4 to 41.6 |
| `leader:cut=200@280` | 342 | 41.4 |

Real processes at half size, unpaired and loaded, with a follower at 200 Mbps from a tenth of the uploads: 220 and 216 s, against a limit of 190 s, and no site cut off.
No weight changed before the first attempt any more. But in each of those two runs a healthy node was still lowered during the uploads, to 0.39 or less.
The longer wait and the floors came after them. With those, one cold round without a fault changed no weight, where all three earlier ones had; the machine's load was only about 10, though.
**The final rules have not met a fault on real processes.**

On the final commit, in virtual time, `follower:link=250` takes 337 s, `leader:link=250` 342 s, `leader:link=400` 339 s and `leader:cut=200@280` 342 s.
Two late throttles are slower than before: `leader:link=100@200` takes 351 s instead of 343, and `follower:link=80@170` with seed 3 takes 351 s instead of 332, against a good day of 324.
The likely cause is that an upload must now prove its starvation before it moves; that was not isolated. The latter point repeats 10% of its bytes, as does `follower:cpu=100@140`.

## What failed

| Attempt | Result |
| --- | --- |
| Only the queue's new rule, with the old controller | `follower:link=400`: 43 moves instead of 15. Both peers' queues delayed a healthy node's probes, and it fell to 0.11. |
| Half of the ratio as a lone node's weight | 4 of 20 sites stayed on a node at 400 Mbps. The square of the ratio is milder near 1, and lower for a slow link. |
| The square at every step | It compounds again. With a slower decay of the peak, a node that is throttled during a common overload was not slow after 15 s. |
| Hold the budget on a full link unless its transfers are slowed (not kept) | 201 and 216 s instead of 206 and 220, unpaired and within the noise. A healthy node was still lowered. |

## What stands in the way

- `is_link_full` is noisy on a busy machine, and cuts a healthy node's budget. Its uploads are then really late, and its weight falls.
- A node that stays slow is tried again while a peer is congested: 0.06 rose to 0.48 within 10 s, and fell back. Only the delay after a relapse limits that.
- None of these changes has met a dropping queue with real TCP.
