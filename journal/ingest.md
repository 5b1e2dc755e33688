# One owner for ingest

## Problem

At 6529021 nothing owned an upload. Workers inferred the backlog from file names and times, each had its own fixed queue, the core polled the
directory, and all of it ran on the loops that serve heartbeats. The signal to flush travelled from a node through its site to the leader.
On separate machines the replicas received 84 to 99 GB in a round in which sites sent 46, and with 24 GB of free disk, 1 Gbps sites waited 316 s.

Unless stated, figures are from a 32-core AMD EPYC virtual machine with a load average of 30 to 190. Byte counts are exact, from the
kernel's socket counters. CPU times are inflated up to twofold, and differences below 25% are noise.

## Design

The core owns a pure state machine, and workers only move bytes.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Worker to core | One WebSocket with numbered calls | A request for each waiting site would cost a TLS handshake each |
| How a checkpoint ends | By the committed state alone | By the leader's response, which can be lost, or come from a deposed leader |
| Who says that an upload is complete | The node, for as long as its link lasts | The site's report, which outlasted the node |
| Disk | Each file's predicted size at the time of the new upload's checkpoint | Full sizes: slow uploads reserved 6.4 GB, above the quarter that fast ones could use |

| | 6529021 | Now |
| --- | --- | --- |
| Named numeric constants | 27 | 12 |
| Lines | 925 | 1,900 |

The aim of 9 constants is missed. The code doubled: the link, its messages and the budget are new, and the state that file names held is explicit.

## Mirrors and checkpoints

A site needs a mirror only for the bytes that it could not send again before the slowest upload ends anyway:
its size, minus its rate times the time until then. A fluid model of the alliance's 600 uploads, driving the real state machine, gave
GB of mirrors plus checkpoints. The old rule mirrored every upload at 5 and 2 Mbps, 18 GB (calculated).

| Slowest upload ends at | Checkpoints 15 s apart | **30 s** | 60 s |
| --- | --- | --- | --- |
| 457 s | 3.7 + 3.1 | 3.8 + 2.1 | 3.9 + 1.7 |
| 303 s | 6.5 + 3.1 | 7.0 + 2.1 | 8.6 + 1.7 |
| 231 s | 13.5 + 2.4 | 13.8 + 1.8 | 13.8 + 1.7 |

The guess that checkpoints of a few slow uploads were a large cost was wrong: they are 3 GB. The table also shows a trade-off. As the slowest
links get faster, the 5 Mbps sites lose their slack and are mirrored again.

Two rounds of `alliance.toml` without faults, at 02ad805 (15 s interval, one-part uploads), counted every live site. Nodes sent each other 8.0 GB a round,
and sites sent 47.8, so the replicas received 55.8 GB. They sent 54 GB, of which 46 were downloads, averaged with the cold start. The second round took 570 core-seconds,
before the CPU changes below; the target of 230 is not shown. The last upload was 0.5 s from the close of the phase in a round of 60 sites.

A failover of the slowest site's node, late in a 60 s round in virtual time (`tests/deterministic/test_mirrors.py`), adds 0.8 s after a crash and 3.2 s after a
partition or a power loss, against more than 15 s without mirrors. A slow upload now waits up to half a heartbeat in the socket, not 0.25 s, so a failover
can repeat 1.25 s more of it.

## Bandwidth

The old budget was 42 MB/s for each worker, whatever the link. Options for following the link:

| Signal | Verdict |
| --- | --- |
| Transfers are slower than their sites' stated rates | Rejected on paper. Sites measure the shared rate and state it next time, so the concurrency grows every round. |
| **Raise the budget while the throughput keeps up; otherwise set it below the throughput** | Chosen. In a fluid model of 1 and 10 Gbps nodes it used 97% or more of the link, with 2 to 4.6 times the minimum of transfers once the first burst had drained. |
| The same, with an unmeasured site counted at the median rate | Unstable: the median falls under saturation. Up to 300 times the minimum. |
| The same, with an unmeasured site counted at 14 MB/s | Up to 17 times the minimum |

An unmeasured site therefore counts as fast. If all sites are unmeasured and slow, a 10 Gbps link stays mostly idle; sites probe before an attempt
opens, so that is rare.

That design was wrong on real machines. Three 2-core replicas had links that dropped packets above about 200 MB/s. When 540 sites began
to download, the budget rose until the links lost heartbeats and probes, verdicts flapped, and the keys phase took 72 s, although these sites had
minutes of slack. Finding a link's limit means exceeding it. So while a slow link is known, the other transfers are now paced to what it
leaves time for, and count at their whole rate, because six 1 Gbps sites alone filled such a link. The budget rises only in rounds that the
node itself limits. It still does not react to loss there, and [the pacing did not help on those machines](separate-machines.md).
At first it lasted until the slow transfer's predicted end, so one rate that was measured too low paced a whole round. It now ends with that transfer.

The first rule for urgency was the definition of a slow link, a third of the time left. A 2 Mbps site's delta is below that, so the round's
critical path could have waited behind faster downloads. It is now a ninth, and a download counts with the size of the model.

The pacing, the ninth and the budget's signal were [replaced later](separate-machines.md#admission-on-saturated-replicas).

## CPU

**The parser bypass stays.** Server core-seconds for each GB, without the file write, in three alternating runs:

| Senders | aiohttp's parser, in 1 MiB batches | Bypass, 0.25 s wait | **Bypass, 1.5 s wait** |
| --- | --- | --- | --- |
| 40 at 5 Mbps | 11.7, 13.0, 10.3 | 6.0, 5.1, 4.1 | 3.5, 3.1, 3.6 |
| 20 at 20 Mbps | 3.0, 3.1, 2.7 | 1.8, 2.0, 2.2 | 1.8, 2.2, 2.0 |
| 3 unpaced | 2.2, 1.9, 2.0 | 1.7, 1.7, 2.1 | 1.6, 1.9, 1.8 |

The earlier "no clear gain" was measured with unpaced senders. On slow links the parser wakes for every segment.

| Change | Measured alone |
| --- | --- |
| One request for the pieces of all mirrors, on a persistent connection | Connections between nodes in a round of 60 sites: 1,205 before, 194 after |
| Mirrors and checkpoints by the new rules | Bytes between nodes in three rounds of 120 sites with two kills: 4.4 GB before, 1.9 after. CPU did not fall there (84 and 89 core-seconds in the rounds with a kill before, 76 and 92 after), because that scenario's heartbeats are five times as frequent |
| Files are read straight into the mirror request | MessagePack grew its buffer past 4 MiB, into new pages for each batch: 1.4 s for each GB, now absent from the profile |
| The socket is polled only while a receiver waits, and the bypass starts before the first write | Not measured alone. Moving writes to a thread had made the loop spin, and had kept fast bodies in the parser. |
| No garbage collection or heap trim during transfers, or without growth | Not measured alone. Collections were a tenth of the samples that held the GIL. |

A round of 60 sites and 20M parameters took 119 core-seconds at 6529021 and 127 with the first version of this design, at a load of 33, and 106 after
the last three changes, at a load of 96. These are single runs, and the later ones include the health probes.

## What is left

- Costs that do not depend on bytes. Supervisors and etcd used 0.16 to 0.2 cores, or 70 to 90 s of a 450 s round. Each process also
  exchanges two heartbeats a second with each replica. These rates set the detection time, so they were not changed.
- The kernel's zeroing of new pages was 8 to 18% of the samples. Most of it is staging, and on this virtual machine it
  probably includes the host's page faults.
- Sites' heartbeats, about 480 a second. The Python profile of the scaled alliance is flat: no function of ours has 6% of it.
- Mirrors and checkpoints are sent through the system's OpenSSL, which is slower than the server's.
