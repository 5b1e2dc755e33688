# What a cluster does while no model bytes move

## Problem

Three idle replicas with 2,400 connected sites used 0.25 cores and exchanged over 4 GB a day. In the main job, periodic work was about
half of a round's CPU time. `coordinator-cost-format-4.md` had found that no function dominates, and that tuning constants gains 15%:
a wake-up costs about 0.3 ms, whatever it does. So each change here removes a class of messages or wake-ups.

All figures are from `benchmarks/idle_cost.py`, with five workers for each replica, on 32 shared cores at a load average of 55 to 130.
Each is one run, and compared variants ran at the same time. A wake-up is a voluntary context switch of any thread, so one of etcd's
counts several times. Traffic includes 66 bytes of headers for each packet. The benchmark asks for the status every 15 s; the
simulator's usual poll, each second, costs the leader another 0.01 cores.

| 2,400 sites | 98b47d9 | Now | Target |
| --- | --- | --- | --- |
| Idle, cores | 0.244 | 0.078; 0.077 to 0.089 in five runs | 0.1 |
| Idle, wake-ups a second | 2,116 | 665 | |
| Idle, GB a day between the replicas | 4.73 | 0.87 | 1 |
| A whole round of 600 s, with 1,000 parameters and 60 s of training, cores | 0.276 | 0.114 | 0.17 |

"Now" includes the rarer idle probes, which are another change. The whole round ran with a sampling profiler, which only "now" paid for.
The margin for traffic is small: before the last change below, runs gave 0.83 to 0.94 GB. One that began 40 instead of 60 s after a cold start's
first version, while sites still returned to their home nodes, gave 0.112 cores and 1.07 GB.

## Each change's own gain

The first four rows are cumulative, with 40 idle sites.

| Change | Cores | Wake-ups a second | GB a day |
| --- | --- | --- | --- |
| 98b47d9 | 0.178 | 1,746 | 5.51 |
| Frequent heartbeats only between cores, and slow ones between attempts | 0.131 | 1,629 | 2.47 |
| etcd's heartbeat at 500 ms, with elections on demand | 0.118 | 1,132 | 1.83 |
| Aligned timers; supervisors poll every 8 s and alert each other; the leader reads etcd every 4 s | 0.083 | 887 | 1.40 |

| Change | Gain by itself |
| --- | --- |
| etcd with `GOMAXPROCS=1` | etcd 0.039 to 0.031 cores. Commits of 8 and 260 KB take the same 8 and 32 ms. |
| Sites outside the next sample report every 45 s | Workers of 2,400 idle sites: 0.027 to 0.019 cores |
| A new head's manifest and evidence on the session | Workers, for one attempt of 2,400 sites: 23.7 to 10.4 core-seconds |
| Announced and committed sites report every 15 s until the uploads near their end | Workers, in the upload phase of 1,200 sites: 0.170 to 0.161 cores, which is near the noise. By count, it removes 160 of the main job's 430 heartbeats a second, and more as sites commit. |
| The leader plans less often as a phase ages | Cores, in that phase: 0.122 to 0.109, and 0.120 to 0.109 |
| Batches of reads wait 1 s instead of 0.375 s | Workers, in that phase: 0.156 to 0.143 cores |
| Health reports omit their defaults | 0.94 to 0.87 GB a day |
| A roster as a Zstandard delta | One enrollment and one revocation: 134 KB to 163 bytes for 2,400 sites, and 5.6 MB to 655 bytes for 100,000. A worker needs 0.1 s for the latter, once. |

## Links

| Option | Verdict |
| --- | --- |
| Workers link only to their own core, which relays everything | Not built. Every answer, 12 MB of reports included, would pass one more process, and a hung core would cut off its workers. |
| Slow timers only between attempts | Not enough: the main job always has an open attempt. |
| Workers' links without any heartbeat | Rejected: a fault of one connection, such as lost NAT state, would hold its sites until they are cut off. |
| **Slow heartbeats on workers' links, which follow their core's link when that is silent** | Chosen. A node's failure is found as soon as before, and that of one connection within 4.7 instead of 2.8 s. |

Between attempts, a silent leader is found within 4.7 instead of 2.8 s. A killed one is still noticed at once.
In `tests.deterministic.added_time`, with three replicas and three seeds, the worst added time before and after the change was:

| Fault | Leader | Follower |
| --- | --- | --- |
| Hung process | 20.3, 18.2 s | 9.5, 13.3 s |
| No path to one peer | 20.3, 13.6 s | 16.6, 13.6 s |
| No path to any peer | 18.0, 13.8 s | 9.3, 9.1 s |
| Power loss | 18.0, 18.3 s | 13.3, 9.4 s |

These times are uncertain by 6 s, because a killed site closes or resets its connection at random. They show no change.

## etcd

Three members without TLS or any request used 0.032 cores and 1.04 GB a day at a heartbeat of 100 ms. At 250, 500 and 1,000 ms, they
used 0.021, 0.017 and 0.016 cores, and 0.56, 0.39 and 0.31 GB. I had expected the heartbeat to be most of etcd's 0.065 cores. It was a
quarter; our own status requests and reads were half. But it alone exceeded the target for traffic.

etcd's election timeout is at least five heartbeats, and its API can move the leadership only through a live leader.

| Option | Verdict |
| --- | --- |
| A long heartbeat alone | Every failover would take 2.5 to 5 s longer. |
| Supervisors start an election when a core's link fails | Not built. A silent etcd leader on another node would stall commits for the links' timeout, which is longer than etcd's was. |
| **A late request looks for the leader, and sends `MsgTimeoutNow` to a member's peer port** | Chosen. It has no idle cost, and covers every cause. |

A commit through a follower, sent as the leader's node fails, in four runs each:

| Fault | 100 ms heartbeat | On demand |
| --- | --- | --- |
| Kill | 0.51 to 0.94 s | 0.39 to 0.65 s |
| Pause | 0.60 to 0.87 s | 0.78 to 0.88 s; one commit preceded the pause |

- The message is Raft's own, but the peer port is no public API. It was tested with 3.4.23 and 3.5.30, and not with 3.6. If a release
  refuses it, a failover takes etcd's 2.5 to 5 s, and `tests/cluster/test_election.py` fails.
- It bypasses the pre-vote, so a member that alone is cut off from the leader could depose it again and again. Therefore no election
  starts while any member completes a linearizable read.
- etcd reports the term of its last applied entry, so a failed campaign is invisible. Each retry raises the message's term by two.
- A new cluster serves no client before its first election, so its first member starts that one from the peer port's member list.
  If another member does not start, etcd's own timeout applies.

## Sites

A heartbeat costs a worker about 0.25 ms on this machine even with a cached reply, and half of that is two system calls.
So the changes reduce their number.

| Considered | Why not |
| --- | --- |
| Kernel keepalives | They do not pass a TCP proxy, and a paused node answers them. |
| Longer intervals for training and uploading sites | Their heartbeats are how they find a silent node, so failover would be slower. |
| A node sends beacons, and sites report only changes | I estimate 40% of the remaining 200 heartbeats a second. Not built. |
| 45 s for every site between rounds | A federation that samples nearly all its sites would lose those of a node that failed just before an opening. It applies only to unannounced sites, in a roster of twice the sample. |

A proxy may close a connection that is idle for 45 s. A site that loses two in a row during such a silence returns to 15 s.

## What remains

An attempt without model bytes costs about 13 core-seconds beyond the idle rate: 4 for keys and shares, and 9 from the reports to the
publication. Its profile is flat. The largest parts are the 1,200 handshakes for downloads and uploads (2.6 s), and the requests'
encoding and sending (1.6 s). Checking the answers takes 0.3 s. Garbage collection takes about 4 core-seconds a round; it was left
alone, because the soak's memory limit depends on it.

Of the idle traffic, etcd has 0.40 GB a day, the workers' links 0.17, the ledger's offers 0.13, the cores' links 0.10 and the supervisors 0.07.
Offering a complete ledger's tail every 4 s instead of every second would save 0.1 GB. I built that and dropped it: silence counts from
the last acknowledgement, so a member could be removed 6 s after its failure, which `test_ledger.py` forbids.

## Changed tests

No test was deleted. `test_report_polls.py` expects 16 intervals instead of 3 in a steady state, which is the change itself, and gained the
case of a peer's alert. `test_etcd_store.py` and `test_sessions.py` follow two constructors' new arguments. The simulated etcd gained a peer port.
