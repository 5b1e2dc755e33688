# From the last upload to the version, in three regions

**Problem.** With replicas 70, 80 and 140 ms apart and 20M parameters, this took 9 to 20 s on separate machines, against 2 s on one.
The target is 5 s, and 8 s with a replica lost, whatever one follower's link, disk or CPU.

**Method.** A temporary import hook logged the start and the duration of each step in every process. "Real" is `secagg simulate` with 3 to 9 sites and 20M parameters.
Its paths are *fast* (no limit, no loss) or *lossy* (300 Mbps, 0.1% loss). "Virtual" is `tests/deterministic/scaled_job.py`, which has no congestion control and no CPU time.
**Every real figure is from a machine at a load of 30 to 110, and old and new were not alternated.** The simulator's proxy has one thread, and carried about 60 MB/s on all lossy paths together.

## The critical path and its limit

Seconds at 3a48a5dd. The leader's nearest follower is R = 70 ms away, and the sites 60 ms from their nodes.

| Step | Round trips; bytes on one path | Fast | Lossy | Limit |
| --- | --- | --- | --- | --- |
| Add the upload, hear of the flush, pack | 1 R | 0.2 | 0.5 | 0.15 |
| Write and fsync the sum, which the worker then hashes again | | 0.3 | 0.5 | 0, if it overlaps |
| The peer pulls it: request, handshakes, slow start | 1 + 2 + 4 R; 70 MB | 1.6 | 3.5 | 0.5, or 2.2 for the whole sum at 300 Mbps |
| Submit it; one to three commits, the last with the freeze | 0.5 R, and 2 R each: etcd, then the ledgers | 0.4 | 0.6 | 0.2 |
| Confirm, reveal the trailer, reveal the vector | 3 x (R + a site's round trip), and 2 commits | 0.9 | 1.0 | 0.7 |
| Unmask and decode, with 9 seeds | | 0.5 | 1.1 | See below |
| Pull the delta | 5 to 7 R; 48 MB | 1.4 | 2.8 | 0.5, or 1.6 at 300 Mbps |
| Rebuild, hash, fsync | | 0.8 | 0.7 | 0.1, if it overlaps |
| Commit | 2 R | 0.2 | 0.2 | 0.15 |
| **Total** | | **6.3 to 6.8** | **10.0 to 12.4** | |

The full sample adds the unmasking. With 30 dropouts it has about 3,500 seeds, or 280 GB of mask. At the 14 GB/s of one hyperthread ([publish-time.md](publish-time.md))
that is 1.7 s on three replicas of 4 cores, 2.5 s on two, and 5.1 s on the leader alone. So **shipping masks across regions pays**, although it moves 27 MB on each path.
The key agreements take 0.2 to 0.6 s. Neither can start before the reveal.

If the transfer of the delta overlaps with the unmasking, and the last checkpoint sends no sum, **the limit is about 4 s** on such machines: 0.15 + 0.5 + 0.2 + 0.7 + 0.2 + 1.7 + 0.3 + 0.15.
With a replica lost and only the path of 140 ms left it is about 6 s.

With one follower at 50 Mbps, the same run took **28 s**. That follower's last sum needs 11 s. After 5 s it was hedged to the third replica, which halved its rate.

## Changes

| Change | Setup | Before | After |
| --- | --- | --- | --- |
| 1. The replica pulls the delta from the leader's memory while it is decoded, and applies each block | Real, fast, 4 versions: from the commit of `publish` to the version | 2.5 to 3.2 s | 2.0 to 2.5 s |
| | Real, lossy, concurrent runs of 2 versions | 3.6, 3.7 s | 2.6, 3.6 s; 2.6 in a third |
| 2. The peer rebuilds a checkpoint from its mirrors | Real, lossy, uplinks of 4 Mbps against 10, one version: until the freeze | 4.3, 4.7 s | 2.2 s |
| 1 and 2 | The same, in all | 8.8, 9.2 s | 5.6 s |
| 1 to 3 | Virtual, good day | 2.0 s | 1.7 s |
| | Virtual, a follower at 400 Mbps | 12.8 s | 3.8 s |
| | Virtual, the leader cut off at 300 s | 3.5 s | 4.0 s |
| 3. A follower hedges its last sum only if its disk or the leader stalls | Real, a follower at 50 Mbps with uplinks of 100 Mbps: in all, with 1 and 2 (a patch of 41 MB) | 28.3 to 28.5 s | 11.7 s, one version |
| 4. Peers get many small ranges of masks, and a late one is redone early | Real, fast, 1,000 added seeds that cancel, one thread in each process, concurrent runs of 2 versions: unmasking and decoding; the peers' share | 3.6, 3.9 s; 35% | 3.3, 3.3 s; 48% |
| | The same, lossy. No gain in time was measurable | 4.4, 5.5 s; 22% | 4.4, 5.2 s; 30% |
| 5. A new leader fetches the committed sums that it lacks before the freeze | Not measured. It removes the transfer of a whole sum from the first unmasking step, which took 5.6 s once | | |

At full size (600 of 2,400 sites, fast paths, one cold round on 12 shared cores), the time was 12.8 s before and **11.0 s** with a first version of these changes.
From the freeze to the version it fell from 9.5 to 5.4 s. But until the freeze it rose from 3.3 to 5.4 s. The 64 slow sites end together, so each last sum had about 22 narrow uploads,
and their additions took 2.3 to 4.2 s, two of them in one worker. The small runs had hidden that. With 57 slow sites, a download that competed as soon as the patch had arrived gave 3.8 s until the freeze, still a second more than a plain download.
So the peer now downloads first if its last whole sum took less than twice the expected rebuild. **That step has no measured gain, and the full size was not run again.**
Its one real run, with 64 sites, chose the download and took 11.1 s, of which 7.4 preceded the freeze. All three downloads took 5 to 6 s and an addition 0.15 s, so the machine was probably starved.
The final code took 4.5 s with 6 sites at 10 Mbps on paths of 300 Mbps without loss, in one run.

**1** also removed the pull from the sender's disk, so no copy waits for that disk.

**2.** The uploads that end a round are slow, and a peer already had nearly all their bytes as mirrors. The sender now offers a *patch* with the rest, if that is under 60% of the sum.
The peer adds its mirrors and the patch to the previous sum. If that fails, is late or has many uploads, it also downloads the sum.

- The mirror must be where the checkpoint goes, so distant followers mirror to the leader. In virtual time the leader received 10 GB in a round instead of 7. It needs the disk space too.
- When that leader is lost, both followers would repeat their mirrors on the path that its sites need to recover. They wait for two liveness timeouts first.
- The zeros of omitted slices are no longer mirrored.
- One fast upload since the previous checkpoint makes the patch too large. So do uploads of 10 Mbps on the lossy path, probably because a mirror has one connection, which carries about 6 Mbps.

**3.** With five replicas, a finished copy made no progress, counted as late, and caused a hedge in every interval. An independent test suspected that, and
`test_finished_copy_of_the_last_sum_causes_no_hedge` showed it. Only unfinished copies count now.

**4.** Peers took ranges from the front, and the leader redid a late one only at the end. With 1, one slow peer would have held back the whole stream.
Two requests of 2 MB also left a distant peer idle: under loss each needs 2.6 s. It now gets up to 16 of 512 KB.
The leader redoes a missing piece once it has computed another quarter of the vector. The simulator's nodes share a host and do not delegate, so the hook removed that check.

## Why the promises hold

- **P1.** A replica counts after it has fsynced files whose digests equal the leader's, as before. It learns those digests only after the checksum has passed, and until then has only
  temporary files, like a near replica. The commit, the ledger's majority and the release are in the same order.
- **P6.** A rebuilt sum counts only if it has the digest of the sender's sum and is fsynced, so it is the same file. The freeze still follows that. A wrong mirror, patch or previous sum costs a download.
- **P3.** No request to a site and no commit has moved. The prefetch copies only committed, masked sums. Peers get the same seeds as before, after the same commits.

These commits need an independent review: "Pull blobs from the sender's memory", "Rebuild a checkpoint from its mirrors" and its successors in `blob_pull.py`.

## Tried or considered, and not kept

| Option | Result |
| --- | --- |
| The leader sends its last sum to both followers at once | Real, lossy: 5.3 and 5.7 s until the freeze, against 4.3 and 4.7, because four transfers shared the proxy. Now it hedges after 2.4 s if the first copy is below 15 MB/s or has stalled |
| Peers claim ahead by the latency of their last request, and the leader redoes a piece as soon as it reaches it | The first 32 requests took 1.3 to 2.8 s on new connections, and all were wasted. The peers' share fell to 10 and 24% |
| Confirm while the last sum is in transit | A member signs one set. If that node were lost then, the attempt would abort, against P6 |
| Send an entry to the ledgers during etcd's commit | It saves 4 R, or 0.3 s, and as much in the small phases. But the rebuild rules assume that no ledger holds an uncommitted entry |
| Rebuild at the next node of the ring, which had the mirrors | The leader would still need the whole sum afterwards |
| Pausing mirrors after every change of their target | It failed the test of a hung target, and only the loss of a leader adds traffic |

## The step `decode` on replicas of 4 cores

On separate machines (build d15f8f35, 570 survivors, four versions) the leader logged 3.5, 2.9, 2.9 and 2.3 s for it. The guess was that decoding is slow. It is not: **the step is mostly AES, and the peers started late.**

| Part | CPU seconds | Source |
| --- | --- | --- |
| Masks: about 3,500 seeds, 280 GB | 13 to 20 | 21 GB/s on one thread here (`vaes256`), 14 on a busy hyperthread |
| `decode_block`, 20M values, 61 tensors, bit planes, no server step | 0.41 to 0.52; 0.56 to 0.87 on 4 threads | Three runs at a load of 70. 44% is dither and grid, 37% the delta, 6% the checksum; 0.02 to 0.15 s is system time |
| Hashing and writing 108 MB, without fsync | 0.04 to 0.05 each | The same runs |

Serving the pulls and waits for the GIL were not measured. The leader removes about 30 GB during the reveal, so **the limit is about 1.6 s**: 250 GB at 3 x 56 GB/s, and the rest.

The machines' CPU samples, one a second, show the leader at 3 to 3.9 busy cores, but the peers nearly idle for the first 1.2 to 1.8, 0.9, 1.0 and 0.5 s. The order matches that of the durations.
The leader first finished its running batch of pairwise seeds (33 GB, up to 0.6 s) and the high words. Only then did it connect to the peers, which takes about five more round trips.

**Change.** The first requests now go out before those two steps. The peers return masks and never touch the sum, so only the local threads must wait.
Each connection makes one request until then, which bounds the memory. The peers get the same seeds after the same commit and reveal.

The runs below alternate the real `MaskedSum.unmask_vector` of both versions. **The peers and the network are simulated** (thread pools behind 70 and 80 ms, 8 round trips for a connection's first request), and separate machines were not run again.
Except in the last row, AES is a sleep of 14 GB/s on 3 x 4 threads.

| Case | Before, s | After, s |
| --- | --- | --- |
| 0.1 s of the batch remains | 2.14, 2.18, 2.18 | 2.06, 2.14, 2.08 |
| 0.3 s remains | 2.37, 2.38, 2.40 | 2.09, 2.16, 2.15 |
| 0.5 s remains | 2.31, 2.35, 2.35 | 1.96, 1.95, 1.93 |
| 0.5 s remains, and one peer never answers | 2.89, 2.83, 2.83 | 2.54, 2.55, 2.63 |
| 0.1 s remains, with 10M high words | 3.38, 3.36, 3.37 | 3.15, 3.02, 3.13 |
| The real kernel, 5M words on 3 x 1 threads, at a load of 60 | 1.52, 1.81, 1.46, 1.57 | 1.42, 1.58, 1.37, 1.50 |
| Its CPU seconds | 2.91, 3.35, 2.86, 3.11 | 3.02, 3.21, 3.05, 3.54 |

All eight real runs gave the same digest of the unmasked words. `test_peer_serves_only_its_first_requests_while_the_words_are_prepared` checks the order.

The gain of 0.05 to 0.4 s does not reach the target of 5 s, and neither would the limit of this step. Two losses remain, both estimated and not tried.
New connections cost about 0.4 s of the peers' time, which connections opened at the freeze would save. At the end the leader redoes the oldest delegated pieces, which are the next to arrive. The newest would save about 0.15 s, but a stalled peer would hold back the stream for longer.

## What stands in the way

- **The target is missed at full size on this machine.** The simulated sites share its cores, so the three committee phases take 2.3 s instead of 0.9, and the leader unmasks alone. Separate machines were not run.
- **A saturated follower.** With one at 250 Mbps and its sites still on it, the virtual round took over 100 s after the last upload, before and after. This was not traced. Its link was full, so neither mirrors nor checkpoints can have kept up, and only placement removes that.
- **A slow follower with one unmirrored upload at the end** still sends a whole sum, which takes 11 s at 50 Mbps.
- **Handshakes with a leader that unmasks.** With 57 and 600 sites, the delta's first range arrived after 2.3 and 1.1 s, probably because its new connections wait for the GIL. Opening them at the freeze was not built.
- **Cold connections.** A patch of 4 MB took 0.7 to 1.0 s, mostly for 57 handshakes and slow start. Idle connections close after 30 s, which is also the interval of the checkpoints.
- **The small phases** are unchanged by this work: each has a commit of 2 R and a round trip to the sites, 0.4 to 0.8 s in all.

## Changed tests

`test_distant_replicas_download_only_the_delta_in_ranges` counts the bytes and the largest response instead of the requests, whose number now depends on when the size is known.
`test_stored_delta_alone_does_not_count` fails the follower's commit instead of a function that no longer exists, and two spies of the rebuild moved to its successor. The case `refusing_worker` became `refusing_core`, which now serves the pulls. Mocks gained attributes.
