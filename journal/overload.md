# Overload without collapse

Figures are from a shared 32-thread virtual machine. "Loaded" runs had 1 to 13 of its threads, so their times are upper bounds.

## Problem

In the first runs of `alliance-6000.toml`, the connected sites fell from 23,900 to 4,800 and no attempt opened. That run was not repeated. Two faults of the product explain it, because they turn a delay into more work:

- A site closed its session after two missed replies, 3 s, cancelled its transfers and connected to up to three nodes. A heartbeat costs a worker 0.2 to 0.4 ms, and a
  handshake 2 to 3 ms. So a stall of 3 s multiplied the load, and the new sessions missed their replies too.
- A worker closed all its sessions after 3.75 s without a leader, so that they would try other nodes. In a slow election, all nodes did that at once.

The deterministic simulation shows both with nine sites (`test_overload.py`): after a stall of every node, or a slow election, sites reconnect although no node is better than theirs.

## Options

| Option | Verdict |
| --- | --- |
| Longer timeouts | They slow every failover, and only move the threshold. |
| A timeout that follows the observed reply times, as in TCP | The first stall still disconnects everybody. A node that dies after a slow period is left too late for the leader's lease. Not built. |
| **Open the new session first, and keep the old one until then** | The timeouts of a failover stay. A reply needs one iteration of a worker's loop and a handshake several, so under a common overload the old session wins and the attempt is cancelled. |

It needs no backoff: a worker starts one handshake in each iteration, so their share of its time falls as its iterations lengthen.

Two details failed the first test. A reply waited for its batch while the queued handshakes completed, so a second unanswered report is now answered at once. And the hedge to the
site's own node reused an idle transfer connection, needed no handshake, and displaced the session that it was meant to back up. That node is no longer a hedge.

A degraded node still closes its sessions, because that verdict says that another node is better.

While all replicas were down, 2,400 sites made 37,000 connection attempts in 10 s. The delays of idle sites are now five times those of sampled sites from the first retry on.

## The simulator's share

| Symptom | Cause | Change |
| --- | --- | --- |
| 23,994 sites connected, and no attempt | The director waited for all 24,000 at one instant. Links reset 20 times a second. | It waits for one connection of each site. |
| Iterations of a site process took 10 s in the keys phase, and 1,830 sampled sites lost their lease | uvloop drains each socket, and autotuned buffers held megabytes for each of 300 downloads. Each site also parsed the sample, 5 ms, in the same iteration. | Buffers of one proxy tick; sites share that check. |
| After a leader kill, 600 of 8,000 sites reconnected in 30 s | One connection started in each iteration, which took a second. | Connections get up to half of the loop's time, sampled sites first. |
| A third of a sample missed the shares phase | One protocol step ran in four iterations. | Steps get as much time as the other work. |
| Expected, not run: every transfer budget at its minimum | A node lowers its budget while the machine has no idle CPU, and the sites use all of it. | Niced time counts as idle, and a large fleet is niced. |
| 38 GB of rosters on disk | Each site stores 1.6 MB. | Hard links. |

A wrong guess: that full garbage collections stalled the site processes, and that freezing the heap would help. They ran none; the pauses were young collections of the parsed samples.

With these changes, 3,000 sites on 1.5 to 4 threads lost no live site to a leader kill. At 0.4 threads for all site processes, whose loops then
stalled for 10 s, the connected sites fell to 2,000 and returned to 3,000 without a restart.

## The full run

One run at 7d5d8ea, alone on the 32 threads, published four versions in four attempts and cut off no live site. The changes above were not measured one by one at this size.

| Round without a fault | Core-seconds | |
| --- | --- | --- |
| Sites | 3,002 | A quarter is masks and a quarter X25519 |
| Coordinator | 1,148 | 10.6 times the 108 of 600 sites |
| Proxies and director | 654 | No deployment has them |
| Sum, divided by 32 | 150 s | The round took 184 s, against a target of 150 s |

The machine is saturated for about 135 s. The last 30 s of the upload phase leave most of it idle, while the slowest links finish. Those sites start late, because a site process
derives its sites' masks in order of arrival, which takes a minute. Running the slowest links' steps first, and the committee's key agreements last, should recover much of that time. It was not tried.
With 600 sites the round takes 100 s, the time in which a 2 Mbps site downloads, trains and uploads.

While the reveal began, the loops of workers stalled for up to 4.1 s and that of a core for 3.2 s. Sites kept their sessions, but a leader that stalls for 2.5 s can be replaced, as happened once in a loaded
run. The cause was not isolated. Every worker loads about 750 MB of share tables at that moment.

## etcd's heartbeat

Three bare members, idle, and then 30 kills of their leader, on the loaded machine. The election timeout is 500 ms.

| Heartbeat | GOMAXPROCS | Cores | Mean and longest election, s |
| --- | --- | --- | --- |
| **50 ms** | **2** | 0.053 | 0.65, 1.00 |
| 100 ms | 2 | 0.039 | 0.59, 1.16 |
| 50 ms | 1 | 0.041 | 0.67, 0.94 |
| 100 ms | 1 | 0.027 | 0.61, 0.95 |

Neither change slows an election, but both together save 0.03 of the 0.1 cores by which idle replicas miss their target. The first halves the heartbeats in a timeout. With the second, one page fault
on a slow disk would stop a member's heartbeats. Both stay as they were.
