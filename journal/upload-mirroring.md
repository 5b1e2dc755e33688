# Mirroring slow uploads, or sending them again

## Problem

An upload is staged on one node until a checkpoint commits it. If every link is slow, almost nothing is
committed before the end of the upload phase, so losing one of three nodes loses a third of all uploads.

## Options

- **Re-upload.** The site sends its upload again to another node. This is the product with
  `_MIRRORED_FRACTION = float("inf")` in `coordinator/worker/mirroring.py`.
- **Mirroring.** Once a heartbeat, a node appends the new bytes of a slow upload to a copy on the next node.
  Slow means that a repeat would take more than a tenth of the time left. A site that moves resumes at the
  end of the longest copy.

## Measurement

```toml
versions = 1
max_attempts = 1
federation = {sites = 30, replicas = 3}
model = {parameters = 10_000_000}
links = [{fraction = 1.0, down_mbps = 160, up_mbps = 8, rtt_ms = 40}]
timing = {round_seconds = 60}
faults = [{attempt = 1, phase = "upload", progress = 0.9, action = "kill", target = "follower"}]
```

Three runs of each, alternating, on a 32-core AMD EPYC with a load average of 60 to 170. CPU is that of all
coordinator processes. Mirrored bytes were counted at the sender. The bytes of a site vary with the width
that the leader chose.

| Case | Design | Live sites cut off | Round, s | CPU, s | Sent by a site, MB | Mirrored, GB |
| --- | --- | --- | --- | --- | --- | --- |
| No fault | Re-upload | 0, 0, 0 | 46.4, 46.2, 48.8 | 35.8, 33.9, 33.1 | 38 to 39 | 0 |
| | Mirroring | 0, 0, 0 | 45.2, 45.6, 46.6 | 46.0, 40.0, 40.6 | 35 to 37 | 1.0 to 1.1 |
| Node lost, `round_seconds = 60` | Re-upload | 10, 10, 10 | 45.8, 45.6, 49.4 | 32.1, 31.2, 32.0 | 34 to 38 | 0 |
| | Mirroring | 0, 0, 0 | 47.8, 47.1, 52.2 | 49.9, 45.0, 44.0 | 36 to 38 | 1.4 to 1.6 |
| Node lost, `round_seconds = 120` | Re-upload | 0, 0, 0 | 82.8, 84.4, 80.2 | 44.7, 42.4, 41.5 | 49 to 53 | 0 |
| | Mirroring | 0, 0, 0 | 47.1, 47.1, 50.7 | 45.9, 45.4, 40.4 | 38 to 41 | 1.4 to 1.8 |

Without a fault, mirroring costs a fifth more CPU (6.7 s between the medians) and one extra copy of each slow upload
between nodes. After a loss it copies 40 to 70% more, because the remaining nodes mirror again what the lost one
held. It saves 10 of 30 sites when time is short, which left exactly `min_survivors` here: one more dropout would have
aborted the round. When there is time to repeat, it saves 35 s of 83 s.

## What failed

The first version asked the other nodes for their copies with a timeout of one heartbeat (0.4 s here), and read
4 MB pieces with a timeout of 1 s. It cut off 3, 1 and 1 sites in the second case, and in one run of the third, one
site sent its whole upload again (round of 74.6 s). A timeout there is not retried, so it costs the whole upload. Reads
now get at least 10 s, and while no copy is known a silent node is awaited for a fifth of the time that the phase has lasted.
The table is from after that change.

## Decision

Mirroring, for slow uploads only: a fast upload is cheaper to repeat than to copy. The threshold of a tenth was not
tuned. A higher one would spare links that finish long before the slowest ones, whose repeat would delay nothing.

`ingest.md` replaced that threshold, and the module named above, with a rule based on slack.
