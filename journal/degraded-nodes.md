# A degraded replica counts as lost

## Problem

6529021 knew only live and dead nodes. Each of these faults on one of three replicas left its heartbeats intact.

| Fault | 6529021 | Now |
| --- | --- | --- |
| etcd's leader drops packets above 1,400 bytes (20 s rounds) | No version until it was killed | 101 versions in 120 s, no abort; the longest round took 9.2 s |
| The leader's link falls to 10 Mbps (8 MB model, 30 s rounds) | Every attempt aborted | No abort; the longest round took 3.2 s |
| A follower's fsyncs take 2 s (20 s rounds) | 9 of 19 attempts aborted | 81 versions in 100 s, no abort; the longest round took 5.7 s |

One run each of the first version of the mechanism, with real processes in network namespaces, kernel shaping and 9 sites.

## Options

| Option | Verdict |
| --- | --- |
| Time only the round's own transfers | Not built. A node without sites has none, so nothing would show its recovery, and a site's link confounds every sample. |
| A fixed probe with a fixed timeout | Not built. A 1 Gbps link with 200 sites gives one connection 5 Mbps, less than an idle link of 10 Mbps does. A distant replica also looks slow. |
| The leader judges alone | Not built. A degraded leader is the worst judge, and cannot announce its verdict. |
| etcd's `MoveLeader` | Not built. It waits for a follower with the whole log, which the stalled leader cannot produce. Stopping the member covers both cases. |
| **Probes against the round's needs, relative to peers, excused by total throughput, with a majority vote** | Chosen |

Healthy replicas depose a degraded leader; it does not step down. So there is no gap without a leader, and a verdict that nobody can act on costs nothing.

## What went wrong

- **Throughput excused a slow disk.** With a 200 kB model, a node's share of the round is 67 kB/s, which the replicated blobs alone exceed. The verdict
  on 2 s fsyncs was lifted after 6 s and never returned. Load now excuses a disk only from 20 MB/s.
- **A stale probe deposed a healthy leader at start-up.** The first probe ran before the peers listened, and the next was scheduled with the default
  settings, 3 s later. The judge, with the real settings, confirmed after 2.5 s. It appeared in 7 of about 30 short simulations. Probes now follow a change of the interval.
- **Random overload gave verdicts.** With every probe drawn from a third to three times its limit, 3 of 10 simulated hours had one. Comparing with the peers' worst value
  of the last three probes leaves none in 10.
- **Saturation on separate machines moved the verdict from node to node.** Three replicas of 2 cores dropped packets under 540 downloads of 80 MB. Throughput excused a probe only up to
  16 times its limit, and a probe that delivered nothing is infinitely slow. So nodes that sent about 100 MB/s counted as lost in turn: 800 sites moved, and etcd restarted four times in 80 s.
  CPU overload on one machine had shown nothing (200 sites and 4M parameters on 2 cores: four rounds, no verdict), because loopback loses no packets. Throughput in either direction now excuses
  any probe, and an etcd leader that still commits stays. Unit tests cover this change; the separate machines were not yet run again.
- **A site that was changing nodes got the lease of a broken connection**, and was left out if its new node could not reach the leader. The deterministic simulation
  found this, and also a request that stayed half open after a node lost power for 0.5 s.
- **Probes every 3 s were too slow.** In 600 s rounds without dropouts, at a load average above 100, a round of 1 to 6 s took 10 to 13 s with a slow disk and 12 to 28 s
  with a link of 0.1 Mbps (18 cases, 3 and 5 replicas). Such a link also drops the replicas' own connections, and each return restarts the confirmation.
  With 2 s, the three worst cases went from 23.9, 21.7 and 28.1 s to 14.0, 14.3 and 22.2 s.
- **A worker without a leader now accepts one replica's verdict.** That was meant for the last of those cases, and gained nothing measurable (22.6 and 17.5 s). A trace showed the
  notice to the sites queued on the same link, behind the probes. Pausing the probes just after a verdict is untried.

A leader whose CPU is 300 times slower still aborts short rounds in the deterministic simulation. Its event loop lags by a few tenths of a second, as a healthy leader's can
under a large sample, and a verdict on that would move the leadership from one busy node to the next.

## One lease

Five departure kinds with their own waits, and extensions for congestion, takeover, a lost majority and a restart, became one lease and one way to suspend it.
Twelve constants became eight; the file did not shrink (161 to 169 lines). Four kinds of departure remain, because each is different evidence: stopped, closed, moved and lost.
One duration for all would wait 6 s instead of 0.4 s for each killed site of a short round. The waits for killed and silent sites are no longer than before, and a takeover in a
600 s round waits 22.5 instead of 30 s for a site that it has never seen. The failures of [failover.md](failover.md) remain as tests.

## Idle cost

`python -m benchmarks.idle_cost`: three replicas with five workers each and 2,400 connected sites between two rounds, in cores. The load average was 40 to 140.

| Variant | Workers | Cores | etcd | Supervisors | Total |
| --- | --- | --- | --- | --- | --- |
| With the probes, before any change (2 runs) | 0.231 | 0.053 | 0.110 | 0.075 | 0.46, 0.47 |
| All changes below but the last (1 run) | 0.141 | 0.041 | 0.085 | 0.045 | 0.31 |
| All changes (1 run) | 0.130 | 0.038 | 0.070 | 0.039 | 0.28 |

The changes were measured only together, and the last difference is within the noise that etcd's column shows.

- Workers: announced sites keep the idle heartbeat until 45 s before their round, which halves the messages, and a heap that has not grown is collected rarely.
- Cores: the leader plans twice a second, not 20 times, until the round is due.
- etcd: `GOMAXPROCS=2`.
- Supervisors: reports twice a second instead of four times, and one wake-up for all children.
- An idle process does not trim its heap.

The target of 0.2 is missed. What remains is mostly the sites' 160 heartbeats a second, the links' ticks and etcd's heartbeats, and each of those sets the time of a failover.

## Added time of each fault

This table was recorded at e0a76cee.
These are the virtual seconds that a lasting fault adds to a round with `round_seconds=600`, as the worst of six seeds, one for each phase.
Two of nine sites are killed in the same round. No fault costs an attempt or a live site.

```sh
python -m tests.deterministic.added_time
```

| Fault | Leader of 3 | Follower of 3 | Leader of 5 | Follower of 5 |
| --- | --- | --- | --- | --- |
| Link at 65 kbit/s, which is to this model what 10 Mbps is to 20M parameters | 15.1 | 14.7 | 13.7 | 10.7 |
| Each fsync takes 2 s | 9.1 | 8.2 | 8.1 | 0.8 |
| Stalled disk | 8.0 | 8.2 | 8.1 | 7.3 |
| Full disk | 5.8 | 1.1 | 4.9 | 0.8 |
| Bit flips in its files | 1.1 | 0.1 | 0.2 | 0.1 |
| CPU 30 or 300 times slower | 10.0 | 8.7 | 9.7 | 8.1 |
| Hung core or worker | 9.8 | 10.6 | 7.3 | 7.8 |
| No path to one peer | 9.5 | 8.7 | 8.5 | 6.2 |
| No path to any peer | 8.0 | 6.5 | 7.5 | 5.6 |
| No path to the sites | 9.8 | 19.5 | 9.3 | 8.3 |
| Clock step | 1.0 | 1.0 | 0.3 | 0.2 |
| Power loss | 11.5 | 9.3 | 11.6 | 8.3 |

The goal is 20 s. With real processes (`python -m benchmarks.fault_matrix --match degraded`), a leader at 0.1 Mbps has added up to 28 s, because TLS handshakes fill such a link.

## A slow node that repeats an old session

Smaller heartbeats shifted two schedules, in which a throttled node then added 22.0 and 20.2 s. A site had moved to a healthy node and was killed there.
The slow node linked again and repeated the site's old session, which so looked like the newest, and its late report of the move started a failover of 8.5 s for a dead site.

| Change | Throttled leader, seed 0 | Throttled follower, seed 1 |
| --- | --- | --- |
| None | 22.0 s | 20.2 s |
| A FIN ends the replacement on any link, not only on the newest | 18.8 s | 20.2 s |
| It also starts no failover if its own link was suspended, as in a timely report | 18.8 s | 17.2 s |

The test's seeds and limit are unchanged. Of seeds 0 to 27, a throttled leader still adds 26.1 s with seed 20. The cause of that is not established.

## Added time and limits in 0.4.0

The goal is that such a fault adds at most 20 s to a round, and costs neither an attempt nor a live site. In the
deterministic simulation (`python -m tests.deterministic.added_time`),
twelve kinds of faults usually add 0.1 to 19.5 s to a 600 s round, but a throttled leader added 26 s with one seed
of 28. With real processes (`python -m benchmarks.fault_matrix --match degraded`), a leader at 0.1 Mbps has added up to
28 s,
because TLS handshakes fill such a link.

## Limits

- A link that becomes slow between attempts may be found only just before the next one.
- A link that carries one connection, but not the node's share of the sites, is found only under load, and costs one
  failover at each return.
- A link with a round trip of 150 ms passes with about a third of the required rate. Round trips above 400 ms, and an
  aggregator's distance, get no further allowance.
- A CPU that is less than about 20 times slower than a current server's is not found.
- Peers cannot see a fault between a node and its sites, so each site leaves by its own timeouts.
- If every link between the nodes is too slow, the nodes can be degraded in turn.
- While the replicas are saturated, a hung worker keeps its sites until they time out or the supervisor replaces it.
- A sampled site that dies while it changes nodes is still awaited, for up to 17 s.
- A round needs about 4 s to spare for a failover.
- A site that reaches only the degraded node is left out.

### The same, with the kill reported first

One commit less in a round shifted the schedules again, and a throttled leader added 21.3 and 29.3 s with seed 0. The new leader had seen two sites end their sessions on healthy nodes.
Only then did the old leader's worker link to it, repeat their old sessions, and time out. One dead site so got a failover of 16 s.

A lease now remembers a session that the site's end closed or reset. If a degraded node reports that site afterwards, the session counts as the ended replacement, as it would in the other order.
No site selects a degraded node, so its report is old. The seeds and the limit are unchanged. Two other signs of an old session were rejected, because live sites can show them too:
being in a link's first report, and being on a node that is only suspected.
