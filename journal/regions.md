# Replicas in three regions

Method: three replicas in network namespaces, joined by a router with round trips of 30, 80 and 150 ms, 300 Mbps, 0.1% loss and CUBIC;
20M float32 parameters, six sites, 600 s rounds. The machine had 32 cores and a load of 30 to 110 from other work.
"Publication" is the sum of the steps in the leader's log line `seconds by step`.

## Publication

**Problem.** Publication took 49 and 52 s of a 30 s reserve. The leader streamed the model (80 MB) and the delta on one connection each.
CUBIC sends about 1.22 × 1,448 / √0.001 = 56 KB in each round trip: 1.9 MB/s at 30 ms, 0.4 at 150. The link's own limit for a delta is about 1.3 s.
The same fault hit checkpoints, which I had not expected to matter more: the first attempt took 209 s, of which 157 were uploads, and two
replicas counted as lost for late checkpoints.

| Variant | Publication | Attempt |
| --- | --- | --- |
| Before | 49, 52 s | 209, 97 s |
| The delta alone, on one connection | 34, 36 s (read from the status) | 233, 154 s |
| Several connections alone, with model and delta (load 75) | 10.5, 7.7 s | 28, 18 s |
| Both (load 35) | 3.4 to 3.7 s in four versions | 11 s |
| Both (load 75) | 3.5 to 4.7 s in four versions | 14 to 19 s |
| Both, after the leader's region is lost: 150 ms, 200 Mbps | 9.0, 7.1 s | Limited by the sites' links |

With one trainer of six late, the attempt published with five after 563 s. Losing the leader's region during the uploads cost no attempt (one run).

Without the WAN, three alternating runs of three versions each, at loads of 43 to 112:

| Variant | Median | Range |
| --- | --- | --- |
| Before | 1.43 s | 1.21 to 4.83 s |
| Now: a near replica still gets the model while it is decoded | 1.25 s | 0.78 to 4.21 s |
| Every replica pulls the delta and rebuilds | 3.06 s | 1.99 to 4.26 s |

The first two differ by less than the noise. The third is why only distant replicas rebuild.

**Options.**

- *Push parts on several connections.* Not built. A node's workers share their port, so the parts would reach different processes. These would have to
  write one file unverified, and read it again to hash it. Fetches would need a second mechanism.
- *Pull ranges (chosen).* One process gets all parts, hashes them in order and holds the blob's lock. Fetches and repairs use the same code. It costs the
  overlap with decoding (under 1 s) and needs the sender's disk; if that fails, the old stream from memory follows.
- *Count a replica that has only the delta.* Rejected: if its base were corrupt, the leader's disk would hold the only copy. A replica counts after it has
  rebuilt, verified and fsynced the model, so P1's argument is unchanged.
- *Distance from the probes' latency.* My first plan. It includes the scheduling delay of two event loops, and only cores probe, while workers also
  fetch. The kernel's `tcpi_min_rtt` of the existing links has neither fault. It does not see through a TCP proxy, so [pings](#scenario-files) have replaced it.

Two timeouts also assumed 100 MB/s: the hedge, and the wait for another process's download. With them, a follower would have fetched the whole model
while its pull was running. They assume 15 MB/s if the preferred peer is distant.

**Reserve.** It is 2.5 times the median of the last three publications, counted from the upload cutoff, because half of the reserve may go to late
uploads. At 4 s it stays at the default of 30 s, so it gains nothing in this setup; at the former 50 s it would be 125 s. The first attempt has no
measurement. The maximum would have let one failover shorten the slow sites' window for three rounds.

## Probes

**Problem.** One connection cannot deliver 5.3 MB in 1 s at 150 ms. The replica counted as lost, and a failed large probe was repeated every 2 s.

- *Several connections and 12 round trips of allowance:* two near replicas and one at 150 ms, CUBIC: degraded for 0 of 90 s. The earlier release was degraded for 133 of 150 s, with BBR.
- *One byte while idle, and a rate every 6 minutes:* all traffic between the three idle replicas fell from 491 to 4.3 GB a day (90 s, extrapolated; this
  includes the previous change). Of that, etcd has 1.7, the links to the cores 1.3 and the supervisors 0.7, which leaves at most 0.6 for probes and unattributed packets. Those 90 s held no
  rate measurement, which adds a calculated 0.2. A simulated day of the probes' requests, at 600 bytes of overhead each, gives under 0.5.

- *Subtracting round trips from the short probe alone* was rejected on paper: at 150 ms, any link above about 1 Mbps would pass.
- [judging-by-commits.md](judging-by-commits.md) has the later schedule of idle probes, and a design without probes.
- The short probe's duration on a lossy path varies by several round trips. "Within a factor of two" would have repeated the large probe, so the comparison allows
  the same 12 round trips.

## Scenario files

Network namespaces need root or user namespaces, and this kernel has no `netem`. So the simulator's proxy between replicas models each path: delay, a shared
rate, and a congestion window for each connection, whose rate under loss is within 25% of the formula above. With 20M parameters and the paths above, it
gave publications of 3.2 to 4.1 s in most rounds, against 3.4 to 4.7 s with a router. `alliance-regions-small.toml` and a wiped replica then showed four faults:

| Fault | Fix | Gain |
| --- | --- | --- |
| The proxy hid the distance from the kernel, so every blob used one connection. | WebSocket pings on the links. The smallest of 64 counts, so load must last for many minutes to look like distance. | With the next: publication from 5.5–11.4 to 4.2–6.3 s, 2 live sites cut off to none, and 9 to no late uploads after the loss |
| Mirrors used one connection, and timed out. | Their uploads are divided among a blob's connections, and their recovery uses ranges. | Measured only together |
| A rejoined replica filled its path, so a checkpoint for it waited 5 s for the hedge, and took 9 s. I blamed its repair, but its processes also download the base model, about 400 MB with their hedges. | A repair pauses while its node pulls a blob. For a minute, peers ask a returned replica last. | Worst upload phase, one run each: 11.2 s against a usual 4 to 5; 9.9 with the pause; 7.0 against a usual 6 with both |
| The proxy found each connection's owner in a thread, which waited seconds for the GIL. | It scans on its own thread. | Stalls of 17 to 21 s, which looked like the previous fault |

With 18 of 27 sites and 20M parameters, losing the leader's region at half of the uploads cost no attempt and no live site (one run). Only the path of 150 ms
then remained, and the steps of a publication took 4.7 and 5.3 s. From the last upload it took 11.4 and 11.7 s, against 7.2 before, because the last checkpoint crosses that path first.

The proxy has one thread. With 0.15 of a core, on a machine whose tests shared its session, a publication took 26 s.

## From the last upload to the version

**Problem.** At full size this took 9.9 s, and 11 to 17 s with only the path of 150 ms left. The target is 10 s.

**Method.** Variants ran at the same time, with 20M parameters, 3 to 6 sites, and two of three replicas alive at 150 ms, 300 Mbps and 0.1% loss. "Router" is kernel CUBIC
in network namespaces, with a queue of 100 ms; its times start when the last upload's addition does. "Proxy" is `secagg simulate`. Nothing was run at full size.

One traced publication of 12.8 s (proxy, three replicas):

| Step | Seconds |
| --- | --- |
| Add, hear of the flush, pack, write the sum | 1.1 |
| Pull the sum of 70 MB; the path's limit is 1.9 | 3.7 to 4.6 |
| Commits of the checkpoints and the freeze, two round trips each | 1.0 |
| Confirm and two reveals, with their commits | 1.2 |
| Decode, and write the delta | 0.9 |
| Pull the delta of 48 MB; the limit is 1.3 | 3.5 |
| Rebuild, fsync, commit | 1.1 |

The full-size history showed one more step in two of the three slow versions. Sixty slow sites finish within 8 s, so a node reached its limit of 24 added uploads
just before the end, and its last checkpoint waited for that one.

| Change | Setup | Before: median (range) | After |
| --- | --- | --- | --- |
| The last checkpoint replaces one in transit (0e2721b3) | Router, load 65 to 125, 9 versions; the limit of 24 lowered to 1 to force the case | 21.1 s (17.1 to 28.9) | 15.1 s (12.9 to 21.9) |
| Up to 128 connections, and ranges that shrink to 48 KiB, alone | Router, load 65, 4 versions | 14.1 s (11.9 to 14.6) | 11.8 s (10.4 to 14.7) |
| The same | Router, load 107, 3 versions | 16.6 s (16.1 to 20.6) | 17.8 s (15.9 to 22.6) |
| A pull's connections stay open, alone | Router, load 50, 9 versions | 13.4 s (11.1 to 15.2) | 13.0 s (10.8 to 14.3) |
| Both (2cea5973) | The same runs | 13.4 s | 10.4 s (9.8 to 14.9) |
| Both | Router, load 107 to 144, 7 versions | 18.2 s (15.4 to 22.7) | 18.1 s (12.0 to 25.1) |
| Both | Proxy, load 35 to 60, 12 versions | 13.0 s (10.8 to 17.3) | 10.8 s (9.6 to 16.6) |
| No seed requests to distant nodes (e56c1a5d): that step only | Proxy, 30 of 120 sites dropped, tiny model, 7 versions | 0.41 s (0.33 to 0.46) | 0.19 s (0.09 to 0.29) |
| All changes, in one region | Load 35 to 90, 9 versions | 3.8 s (2.8 to 12.0) | 3.6 s (2.7 to 10.2) |

The seeds' gain is below the noise of a whole publication. More connections cost up to a fifth more coordinator CPU in these runs, which consist mostly of pulls,
and gain nothing without a free core: a handshake takes about 5 ms in the pulling process.

**Why replace, and not skip.** Skipping a checkpoint before the expected end needs two estimates, and leaves uploads uncommitted if the end is late. Replacing needs none.
Only a checkpoint that no leader has received is abandoned, so no site has been told of it. Its replacement is never abandoned, and nothing is within `get_stall_seconds`
of the deadline. Cancelling resets the pull's connections, so the replacement starts with new ones.

**What failed.**

- A virtual-time model with the proxy's congestion window predicted 2.5 s for a sum of 65 MB on 128 new connections. The router gave 3.7 to 4.9 s, against 4.1 to 4.9 s on 32.
  The first tenth took about 1.7 s either way. With 200 and 256 connections it took 4.5 to 7.6 s.
- I assumed that a pull reused the connections of the previous one. The pool closed all but two after a second.
- With three sums at once on a machine at load 100, more connections alone took 18 to 25 s through the proxy, against 15 to 18 s. Its single thread is the likely limit.
- The leader need not fetch sums earlier: each node already copies to the leader first, and adding them overlaps with the confirm phase.

**Not built.** A peer could rebuild the last sum from the previous one and its mirrors, which would remove most of that transfer. The delta could be pulled while it is decoded
(about 0.9 s), and the freeze could share the last checkpoint's commit (0.3 s). Freezing before the sum is on a majority would break P6.

**Tests.** `test_distant_replicas_download_only_the_delta_in_ranges` takes its exact request count from `plan_ranges`. The mock node in `test_run_ingest.py` gained `is_peer_distant`.

## Load balancer

**Problem.** A certificate names only its node's host, so two of three connections failed. Accepting any node would not have helped: the session, the staged
prefix and each resumed request must reach the same node.

- *One more name in every certificate, and forwarding between nodes:* not built. It needs new certificates, and sends two thirds of all uploads across regions.
- *Connect again until the right certificate answers (chosen).* It needs no new certificate or setting, and costs about three handshakes for each connection with three nodes.
  At a shared address, the node's name replaces the host check. The name is unique, which a host need not be.

Nine sites behind a round robin: 4 of 4 versions counted all nine, both with the nodes' names and with the balancer's address (5 s trainers; the latter also with 35 s).
A source hash also counted all nine, but lengthened a round of 10 s trainers to 12 to 14 s.

## Changed tests

No assertion changed. Mock peers in `test_slow_copies.py` and `test_blob_streams.py` gained `distances`, and the mock of `measure_rate` in
`test_half_connected_nodes.py` accepts its new keyword arguments.
