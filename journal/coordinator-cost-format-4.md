# The coordinator's cost in format 4

## Problem

With measured sizes, a full round of `alliance.toml` took 369 to 412 core-seconds, against a target of 215. Its usage samples showed
0.46 cores while no byte moved (182 core-seconds), about 110 more for uploads, and about 70 for downloads, keys and the publication.
Uploads peaked at 8 Gbps and downloads at 8.9.

Unless stated, figures are from a shared 32-processor machine with a load average of 50 to 130, and variants ran at the same time.
The **control scenario** has 2,400 sites, a sample of 600, 1,000 parameters, `round_seconds=600` and four workers for each replica.
The **sixth** is `alliance.toml` with 100 of 400 sites, four workers, two versions and no faults.

## Profile

A sampler weighted by each thread's CPU clock, and `perf`. In the control scenario's report phase, workers used 0.14 cores, etcd 0.07,
cores 0.07 and supervisors 0.05. No function has a large share: a wake-up costs about 0.3 ms, whatever it then does. An upload costs
1.7 s for each GB in workers (TLS 0.5, the file 0.5) and 0.8 in cores, with its checkpoints and mirrors. After a publication, the
1,800 idle sites cost about 8 ms each for a new connection and two requests; a third of that is the handshake.

## Changes

| Change | Gain by itself |
| --- | --- |
| A heartbeat's reply is cached | Workers, with every site training: 7.2 to 6.9 core-seconds in 50 s, with the watchdog change. I had expected a third. |
| Sites that have reported, or still download, are read in batches | Workers, with about half of the sites reported: 0.192 to 0.145 cores, with both of those changes. One run of 15 s. |
| A link's watchdog wakes only after a missed message | Not measurable: idle 0.27 cores with and without it. Its ticks were 3% of a worker's samples. |
| etcd's heartbeat at 100 ms, and its election timeout at 600 instead of 500 | Idle etcd: 0.095 to 0.072 cores. A follower still tolerates a delay of 400 ms; an election starts up to about 0.1 s later. |
| Supervisors poll every 1.5 s while all replicas are healthy | Supervisors 0.048 to 0.030 cores, etcd 0.072 to 0.065, with fixed intervals as the prototype. The first sign of a fault is seen up to 1 s later. |
| Fast uploads are paced | The sixth's 10 s peak from sites: 1.86 to 0.65 Gbps. No CPU gain. |
| The site's TLS layer queues 64 KiB, and a probe of over 0.5 s only doubles | 30 sites at 2 Mbps, with 1.25 resets for each upload: 2.5 to 1.6 MB above the plan |

Together, in three pairs of the control scenario: idle 0.31, 0.30 and 0.29 cores became 0.27, 0.25 and 0.25, and the round's 45.3,
50.5 and 50.0 core-seconds became 42.0, 48.1 and 44.9. The sixth, before the two changes to etcd and the supervisors, took 173 and 154
core-seconds against 168 and 155, which is no clear gain. Its upload phases took 201 and 208 s against 203 and 206 s, in line with the plans' sizes.

On an idle machine, `alliance.toml` with all sites, and with parameters and times divided by 5; version 1, three alternating runs.
The comparison includes every change between the commits, and precedes those two changes too.

| Commit | Core-seconds | Round, s | GB from sites | 2 s peak from sites; to sites, Gbps |
| --- | --- | --- | --- | --- |
| 3f62261 | 185, 186, 206 | 93, 94, 97 | 9.9 to 10.0 | 5.4 to 6.0; 7.1 to 8.2 |
| ba2a287 | 145, 149, 151 | 81, 83, 84 | 7.7 to 8.0 | 3.0 to 3.2; 7.9 to 9.7 |

The full size was not measured. By extrapolation the gains are 30 to 50 core-seconds a round, so the targets of 215 and of 0.1 idle cores are missed.

### Pacing

The node starts uploads while the sum of their stated rates is below the rate that ends all of them after 65% of the slowest one's
duration. In the fluid model of `test_simultaneous_start.py`, three nodes peak at 2.0 instead of 8.4 Gbps. The first version peaked at
3.4, because the rate was computed before all requests had arrived; it now waits 2 s. On a node that is itself the critical path, the
phase changes by up to 7% in either direction, because the bandwidth budget settles anywhere between 84 and 100% of the node's rate.

Pacing also lengthens the measured time until half of the uploads have arrived. If the next sample has no slow link, its report deadline
still leaves about the previous upload phase for the uploads, once.

### A slow site's bytes

Sites at 2 Mbps sent 0.1 to 6 MB more than their plan of 50.3 MB, for three reasons. Six probes are 1.6 MB. For about one site in seven
they grew to 4.8 MB, because a probe that latency dominated was followed by four times its size. And each reset lost about 0.9 MB that
the site had counted, but that its TLS layer still held. The sixth now gives 20.75 and 20.95 bits a parameter, against 20.88 and 21.16.
A cold start with a plan of 20.5 bits still exceeds 21. Fewer probes would fix that, but they keep a busy node from proving a link slow.

## Tried or considered, and not kept

| Option | Result |
| --- | --- |
| The leader plans less often in a long phase, and heartbeats do not wake it | About 0.01 cores. It changed the timing of `test_degraded_replica_adds_at_most_20_seconds`, which then failed. That test is bimodal with or without it: the round takes 12 s, or 26 s, probably when a killed site's connection is reset, which extends its lease for a failover. |
| etcd with `GOGC=100` | No change |
| Pacing downloads | Not built. 40 GB at 2.5 Gbps take 128 s, which a site with a long trainer loses before the report deadline. A node does not know training times. |
| Uploads in reused shared memory | Not built, so the bytes written to files did not change. A node needs about 50 slots (3 GB) for 120 fast uploads a round, so each page is reused only twice or three times. I estimate 10 to 20 core-seconds. |
| Serving from verified memory | Not built. Reading and checking the pieces costs 0.13 s for each GB, or 5 core-seconds a round, and each worker would hold its own copies. |
| Manifests and evidence over the control connection | Not built. It would save up to 14 core-seconds a round, and changes the protocol. |
