# Verdicts under overload, slow CPUs and the wait after a takeover

## Problem

- On three 2-core machines, saturated but healthy replicas counted as lost in turn, and 140 to 160 live sites were dropped.
- A replica with a 30 or 300 times slower CPU failed 9 of 16 `slow_cpu` schedules.
- A slow disk on the leader made a round of 2 s take 32 s.

The deterministic simulation had shown nothing of the first, because it replaces the TLS layer, which held the only byte counter.
Every simulated node looked idle, so the excuse for load had never run there. The new kind `overload` reproduced the fault.

## Overload

| Change, each including those above it | `overload` schedules with a verdict |
| --- | --- |
| Count the servers' bytes in the simulation | 4 of 4, on links of 1.2 to 2.4 times the probe's limit |
| Compare with the peers' probes as measured, in their worse direction; no verdict for a node that shares an overload | 4 of 8, on links of 2.5 to 5 times the limit |
| Count the bytes of the node's own requests too | 0 of those 4, and 0 of 12 new seeds |

- **References were excused too.** A saturated peer's slowness was capped by its throughput, so it looked perfect. An idle node, whose downloads
  from those peers were slow for their sake, was then far slower than the majority.
- **A late checkpoint and a missing worker had no excuse.** Excusing them by the node's own throughput was rejected: a node that receives uploads and
  reaches no peer would stay until the deadline. The question is now whether the peers have spare capacity. If they do, a wrong verdict is cheap.
- **The store is no evidence of overload.** An etcd leader that loses large packets stalls every member's reads, and would shield itself.
- **A leader that sent a new version to its peers looked idle**, because only servers counted.
- **A copy had a total timeout of 30 s plus 1 s for each MB**, and started again from its first byte. It now applies only to copies that no commit awaits.

On the three 2-core machines, one false verdict remained after these changes: a late checkpoint of a leader that moved 70 MB/s, as its peers did, whose probes mostly passed.
A busy node's failure now counts only if one of its own probes is an outlier too, which keeps the verdict on a node that reaches no peer. Only unit tests cover that.

Two faults remain. If every link is below the probe's limit (24 kB/s against 35), the verdict still moves between the nodes. And bytes count when they
enter a socket's buffer, which delayed one verdict on an 8 MB model from about 8 to 14 s.

## The CPU probe

| Option | Verdict |
| --- | --- |
| Event loop lag | Not built. A healthy leader lags most. |
| CPU time of a fixed computation | Not built. It misses a quota and a busy neighbor. |
| Run queue delay from `schedstat` | Not built. It misses a slow clock, and a mostly idle process has a noisy ratio. |
| Hundreds of empty loop turns | Not built. It costs as many callbacks as the rest of an idle core. |
| **A step of 1 ms with one loop turn, repeated while late, and excused by the CPU time that the node gets** | Chosen. It needs one new limit. |

`slow_cpu` went from 9 of 16 failures to none. A real leader that ran for 3 ms in every 300 was named after 16 s, and the round completed.
A soak at a load average of 100 to 200 on 20 threads had no verdict on a CPU.

## The wait after a takeover

A new leader awaited every site that it had not seen for 22.5 s, including those that had been dead for minutes. It now continues the previous
leader's leases, which arrive with its hints, and the workers repeat their recent departures of killed sites. The wait for the others fell to 17 s, and each
arrival extends it, because 1,300 sites had needed 40 s to reconnect to saturated nodes.

| Round with 15% dropouts, real processes, 3 replicas | Before, s | After, s |
| --- | --- | --- |
| Leader's fsyncs take 2 s, worst of six phases | 31.9 | 12.5 |
| Leader at 0.1 Mbps, worst of six phases | 32.0 | 22.5 |
| Leader's worker hangs during the uploads | 24.7 | 3.5 |

One run each, at a load average near 100; the changes were measured together.

- Passing on only the expired leases was not enough. A site that had been reset 4 s before the takeover still added 24.6 s in the simulation.
- Sending every departure to every replica was not built. A replica that missed the site's return would later drop it.
- A site that dies just after it has moved can still get a whole failover, from its old node's late report. Ignoring that report was rejected: an abandoned
  handshake with a second node looks the same, and the site is then alive.

## Open files and memory in the soak

The short soak once ended with 13 more open files than it began with. Eight runs under load gave -7 to +3, so the cause is inferred. The clients of etcd
used aiohttp's own pool, which reuses the oldest connection, so periodic reads kept the largest burst open. Each connection counts twice, and one member had
8 to 14 during a long soak. They now use the pool of the other clients. One of the eight runs also found lock files of published blobs that were never deleted.

| Long soak, seed 5, on a loaded machine | Python's memory by quarter, MiB | Result |
| --- | --- | --- |
| 3d1cebe, 1,345 s, 147 faults | 243, 247, 252, 261 | Fails the limit of 10 MiB |
| With the new pools, 2,027 s, 174 faults | 242, 247, 246, 248 | One traceback: aiohttp's unretrieved error for a body's last chunk, which is now filtered |

Neither had an abort or a violation. Heap counters in the second showed no growth of the bytes in use. The first ran fastest in its last quarter, and a process that moves over
1 MiB a second does not trim its heap. That is the suspected cause, and it is untested.

## Review of the eviction

Removing one voter loses no acknowledged write, because any quorum of the old members meets any quorum of the new ones. It can end a quorum only if that needed the revoked replica.
Two races were closed: two replicas that missed each other's reports could each remove one of two revoked members, and a revoked replica could mark its own revocation as settled.
If a replica rejoins while another is evicted, three of five vote until its promotion, and two of them can commit.

## The simulation's cost

A lighter handle and task list made a `minority` schedule 17% cheaper (0.86 to 0.72 CPU seconds, two alternating runs). The profile is still flat: the harness takes a quarter to a third,
and no line above 3%, except X25519 in large samples, which is now computed once for each pair.
