# Downloads paced by slack

## Problem

All sampled sites download when an attempt opens. The main job's 10 s peak was 9 Gbps, against a target of 2.5, although the attempt then waits
120 s for the deltas of its 2 Mbps links, and for their training. A delayed download delays its site's training, whose duration no node knew.

## Options

| Option | Verdict |
| --- | --- |
| Fast links prefetch the previous version | Calculated: 16 GB more a round, and the deltas alone still peak at the links' rates |
| Every download ends with the slowest one | A site that trains for 300 s would lose 120 s, and perhaps its round |
| Only sites that state a training time wait | Safe, but three quarters of the second sample have never trained, and they download the whole model |
| The leader estimates the last report | It knows all sites. Its hint would arrive after the burst, and would be lost with it. |
| **Each node estimates it from the requests, and assumes the longest stated time for a site that states none** | Chosen |

A site states its last training time, the bytes left and both rates. A node takes the latest end of download and training among the slow sites that
the attempt can count. Each other download has a latest start: that time, minus 1.25 times its site's training and twice its own duration. The node
uses the lowest constant rate that meets all of these, and at least 40 MB/s.

The remaining risk is a site's first round, if it trains far longer than every site that its node has seen. It loses up to the slowest download's
duration, once.

## Fluid model

`test_download_pacer.py`: 600 sites on three nodes, ten seeds. A site that has trained needs a delta, and the others the model.

| Sites that have trained | GB | 10 s peak, Gbps | Delay of the last report, s |
| --- | --- | --- | --- |
| 25%, as in round 2 | 38 | 2.7 to 2.9 | 0 |
| 44%, round 3 | 33 | 2.0 to 2.6 | 0 |
| 58%, round 4 | 29 | 1.8 to 2.1 | 0 |
| All | 18 | 1.3 | 0 |

Round 2 is bound by 32 GB of models in about 105 s. Counting the other nodes' slow sites in the estimate gave 2.6 to 2.8 Gbps there, but delayed the last
report by 1.3 s in one of 40 runs. The interval matters more, so it was not kept.

Slow links ask last, by two or three seconds, in which the bandwidth budget alone would start about a quarter of the bytes. So a node keeps to 40 MB/s during an
attempt's first 5 s, if it has served a slow download in the last round. Rounds with only fast links never wait.

A site with a slow uplink never waits either, because under an early plan its upload follows its own report.

## Measured

`alliance.toml` at 353f6671; one run on a shared 32-processor machine at a load of 75 to 95.

| Version | GB to sites | 10 s peak to sites; from them, Gbps | From the opening to the last report, s |
| --- | --- | --- | --- |
| 1, not paced | 65 | 15.3; 3.9 | 183 |
| 2 | 40 | 3.6; 3.4 | 186 |
| 3 | 35 | 3.2; 2.7 | 181 |
| 4 | 30 | 1.8; 2.8 | 185 |

**Downloads miss the target in rounds 2 and 3**, by more than in the fluid model. The excess is in the first 40 s. The probable causes are that a new site's
probes understate its rate, so that it exceeds its reservation, and that the slow links' 0.3 Gbps are not in the node's rate. A correction from the measured
throughput was not built: the first wave starts before any report arrives.

That run led to three more changes, which were measured only on smaller scenarios (`upload-memory.md` describes them).

| Change | Gain by itself |
| --- | --- |
| While an opening waits long for slow links, the other announced sites fetch the head in turn. No site has a training time at a cold start, but this delays none and costs no byte. | The tenth's cold start: 1.64 to 0.35 Gbps, in fixed windows of 10 s |
| The rate of paced uploads falls at the end. Before, all that remained started at the target time. | One node's uploads: the last wave fell from 0.91 to 0.86 Gbps in windows of 5 s; the 10 s peak stayed at 0.89 |
| An upload starts only if it brings the reserved rate nearer to the target. Five fast ones had reserved 125% of it. | The same: 0.89 to 0.75 Gbps, or 2.25 for three nodes |

A later end of the paced uploads, at 80% instead of 75% of the slowest, lowered the fluid model's peak by 5%, but lengthened a nearly saturated node's phase by 2.6 s.

## Sites that have never trained

Two faults remained, and both concern these sites. Their whole models made the peak of rounds 2 and 3, 5.0 and 4.3 Gbps at e0a76cee. And one that trains far longer than any
known site could wait for up to 105 s, and lose its first round. In 0.3.0 it only queued for bandwidth: 40 GB took between 31 s, at that release's peak rate, and 60 s.

| Option | Verdict |
| --- | --- |
| They never wait | The peak of 0.3.0 |
| They wait for a bounded time | 32 GB in 48 s are 5.3 Gbps. |
| The attempt's deadline moves for a site that has waited | It would delay a cadence, and change the state machine. |
| Every fast site prefetches | 16 GB more in every round, for ever |
| **Only they prefetch, and their deltas go first** | Chosen. It costs each site one more delta in its life. |

Such a site fetches the head at a random time between 22 and 55% of `round_seconds` after its announcement. That needs no message. In the main job the sampled sites' downloads
have ended by then, and a short round ends before it, so nothing is fetched twice where no slow link causes pacing. With a cadence, the head is often the attempt's base already.

At the opening, their deltas end within 8% of `round_seconds`, the slower links first, and at no less than 82 MB/s for each node. The fluid model, six seeds:

| Sites that have trained | 10 s peak, Gbps | Last delta ends at 20; 100; 1,000 Mbps, s |
| --- | --- | --- |
| 25%, as in round 2 | 2.3 to 2.4 | 25; 42; 48 |
| 44% | 2.2 to 2.3 | 25; 35; 39 |
| 58% | 2.2 to 2.3 | 25; 27; 31 |

A whole model takes a 20 Mbps link 32 s without any wait. In a sample of 20, no such site waits longer than 3 s. With 90 MB/s and in order of arrival, the peak was 2.5 to 2.65.

This is not a proof that every site of 0.3.0 counts. In round 2 of the main job, a fast link may get its model up to about 17 s later than the earliest time at which that release's queue could have ended.
A site that had no time to prefetch needs the whole model within the same 48 s, which raises the peak instead.

### At full size

At 1c43a66d and a load of 50 to 160, the 10 s peaks to sites were 2.0, 3.7, 3.5 and 1.8 Gbps, against 0.6, 5.0, 4.3 and 2.1. No live site was cut off. **Rounds 2 and 3 still miss the target.**
The prefetch itself stays at about 1 Gbps. The excess lies between 9 and 21 s after the opening, and ends with a burst of 4.3 Gbps. The probable cause is the latest start of the 20 Mbps links, which
allows for half of their rate and so falls at about 24 s. The node's rate is computed for their ends, so some are still waiting then, and start together. The fluid model does not show it.
A latest start at their full rate would be 36 s, but their delta could then end later than a whole model did in 0.3.0. That was not tried.
