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
