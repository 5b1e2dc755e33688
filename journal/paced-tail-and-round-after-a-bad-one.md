# Paced transfers in the tail, and the round after a bad one

## Problem

On separate machines at 77a4df36, 21 of a cold round's last 57 sites had 20 Mbps or more, and one bad round slowed the next by 33 s.
The limit for both is a good day: the round ends with the 2 Mbps links, whose uploads take 205 to 215 s.

"Sweep" is `python -m tests.deterministic.replica_sweep`, seed 0, in virtual time. "Fluid" is the models in `tests/coordinator/ingest`. Real runs are single, unpaired, and on a shared machine at a load of 30 to 90.

## The round after a bad one

| Sweep; seconds of the bad round and of the next | Before (6d39b1dd) | After |
| --- | --- | --- |
| Good day | 335; 365 (at 3a48a5dd) | 335; 365 (first horizon, see below) |
| A follower at 150 Mbps | 444; 376 | 404; 365 |
| At 400 Mbps | 377; 376 | 379; 365 |
| At 250 Mbps from 200 s on | 367; 376 | 345; 365 |

With the first horizon, the next round took 364 to 369 s after a slow, cut-off or disk-limited leader, and after a follower without CPU.

| What a bad round leaves | Finding |
| --- | --- |
| An early plan | It did not recur in any run. |
| Lowered upload rates | **Fixed.** Nothing measured an uplink again before the plan. Fast sites then counted as narrow, and spent the slow sites' noise budget: three more bits in `test_round_after_overload.py`. The sweep's 11 s equal one bit, but it measured all changes together. |
| Lowered download rates | The next download corrects the site. **Fixed** in the node's pacer, which kept the stated rate (below). |
| `last_training_seconds`, `last_upload` | They reached 60 and 206 s, as on a good day. From the code, neither causes a plan before 270 s. |
| The publication's reserve | A median of three, which ignores one bad round. |
| Delayed prefetches | No delay of the next round was seen. |
| Return delays | A recovered replica received 0 to 5 of 50 GB in the next round. That cost at most 4 s with nodes at 4 Gbps, and belongs to the placement of transfers. |
| `TrainerDeadline`'s queue reserve | From the code: it doubles after one late upload, and falls by 2% with each. That shortens `context.deadline`, and not the round. Unchanged. |

A site that joins an attempt with a slow link now probes its uplink again, unless its last uploads agree or its probes are recent. Two probes that confirm the rate end the series, which costs a true slow link about 2 s of its idle uplink.
Probing in every attempt was rejected: a policer with a large burst would pass for a fast link in every round. Now it can do so in one more round.

## Uploads

The pacer aimed at 75% of the longest estimate, which belongs to one site, and rose whenever that site stalled. It now aims at 65% of `earliest_upload_end`: the longest duration after halving the longest 4%. That value never rises.
If the slowest site vanishes, the version follows after 8.3 s instead of 12.2 in `test_paced_uploads.py`, which is the time without pacing.

| Fluid; the target's fraction | Peak, Gbps | The phase's seconds if the node falls to 250 Mbps at 60; 90; 120 s |
| --- | --- | --- |
| 0.75, before | 2.31 | 322; 280; 252 |
| **0.65** | 2.35 | 301; 252; 252 |
| 0.6 | 2.60 | 283; 252; 252 |
| 0.5 | 3.07 | 256; 252; 252 |
| No pacing | 9.12 | 252; 252; 252 |

0.65 is the lowest of these that keeps the peak's target of 2.5 Gbps. **So a node that slows down in the phase's first third still ends paced uploads last,** unless they move. Only a higher peak removes that.

| Real, full size, three regions, a cold round | Round, s | Fast sites among the last 57 | Last upload, s | Peak from sites, Gbps |
| --- | --- | --- | --- | --- |
| 3a48a5dd | 449 | 52 | 437 | 2.1 |
| The first horizon | 405 | 0 | 396 | 3.6 |
| The final horizon, with other changes of that hour | 404 | 2 | 393 | 2.9 |

## Downloads

A paced site's report was due 3 s before the last slow one. The pacer now takes the second last slow report, at least half of the last, minus 1.5 liveness timeouts. It also raises a slow download's rate to what it has sent.

| Fluid, whole models, three seeds | Seconds from the last paced report to the last slow one: before; after | Peak, Gbps: before; after |
| --- | --- | --- |
| Good day | 3 to 4; 32 to 45 | 2.6; 3.1 to 3.3 |
| The slowest sites vanish | 3 to 5; 30 to 37 | 5 to 11; 3.1 to 3.5 |
| The slow links state 60% of their rate | -20 to -22; 10 to 27 | 2.6; 3.1 to 3.8 |

With the main job's deltas, the lowest rate already left 37 s or more, and the peak goes from 1.26 to 1.31 Gbps.

## What failed

- **The first horizon** was the median of the uploads within a factor of 2 of the slowest. The main job's 5 Mbps links lie at that factor, so it fell from 204 to 105 s in the real run.
  That helped at 400 Mbps (344 s), but cost 10 s with all nodes at 1 Gbps. A rank has no such step.
- **A floor of the bandwidth budget at the paced rate,** for a node without idle cores, gained 6 s of slack in the fluid model. The real run showed that the CPU was not the cause.
- **The last checkpoints at the start of a silent site's lease,** instead of 0.5 s before its end, changed none of four simulated rounds, and was reverted.

## What stands in the way

- **`is_link_full` is noisy.** It compares one latency sample with the minimum. It was true in 176 of 634 samples on links without any limit, and cut the budget from 84 to as little as 34 MB/s.
  The starts of the run at 3a48a5dd fit about 55 MB/s for two minutes, so this probably made its tail. Two consecutive samples were not tried.
- **A silent site costs up to 22.5 s,** one liveness timeout and its lease. That equals the gap between the last upload and the last commit on separate machines, and is its probable cause.
  Paced sites now end earlier than that. A slow site that vanishes in its last seconds still costs it, because a shorter wait would cut off live sites.
- **A slow site with an unfinished download** (PROM-96). In the scaled job, one at 2 Mbps that lost its model was counted in 562 s, without a deferral. One at 1.5 Mbps could not be counted,
  but caused an early plan and 511 s, because an uplink with a short history is assumed to reach twice its rate. A tighter bound would cut off the sites whose probes a node has slowed. Unchanged.
- **Trainers of 300 s beside slow links.** Without a prediction, the slow uploads start after the last report, so 300 + 205 s is the limit, and the rounds take 518 to 556 s.
  Anything below 505 s needs an encoding from before that report, and each such plan can mismatch, which is LOSS-92, PROM-89 and PROM-90. Confirming an early upload only after the plan's check would remove the loss, but not the lost attempt.
