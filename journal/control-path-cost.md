# The cost of events and chunks

## Problem

A round of `alliance.toml` cost 256 to 260 core-seconds, against a target of 215.

All figures are from a shared 32-processor AMD EPYC virtual machine. Its load average was 20 to 180, so only variants that ran at the same time are comparable.
The **sixth** samples 100 of 400 sites with one worker for each replica, and has three times the link rates and a third of the times. Its variants ran at once on the same 12 processors.

## Profile

Version 2 at cbc07641, with `perf` and py-spy, at a load of 20 to 50. etcd used 12 more core-seconds.

| Core-seconds | Workers | Cores |
| --- | --- | --- |
| The interpreter and the event loop | 68 | 36 |
| OpenSSL | 22 | 4 |
| libc, mostly copies and `malloc` | 13 | 4 |
| Sockets | 20 | 4 |
| Files and upload buffers | 17 | 13 |
| Masks and additions | | 10 |
| Wake-ups, page faults and the rest | 25 | 17 |

The Python profile is flat: no function has a tenth. Workers woke only 280 times a second, so wake-ups no longer explain it. But one step of a generator over the sessions
took 2.4 microseconds. The interpreter waits for memory, and in a virtual machine each miss of the TLB walks two page tables.

## Each change by itself

| Change | Gain |
| --- | --- |
| A busy process moves its dense heap to huge pages | In the running main job, 8 of 15 workers were collapsed. Their CPU time went from 1.02 of the others' to 0.89 and 0.87. The sixth: 64.5 to 61.8 and 65.7 to 59.7 core-seconds, partly from a narrower plan. |
| `worker_count=auto` follows the square root of a round's bytes: 3 instead of 5 here, and instead of 8 on a replica of 8 cores | In the sixth, a second worker on each replica cost the workers 3.2 and 3.3 core-seconds in rounds of 130 s. Extrapolated: about 20 for the main job. |
| An upload's chunk is read once it has arrived, up to 4 MiB, into a shared buffer | `benchmarks/transfer_cost.py`: 0.68 to 0.54 s for each GB at 20 Mbps. At 5 Mbps, 1.07 to 1.17, which is within the noise. |
| The settings and the workload are derived once for each state | Not timed alone. They were about 2 core-seconds of the profile. |
| A checkpoint is packed into the previous one's memory | Not timed alone. Its page faults were up to 4. |
| The slow uploads of one tick are written by one thread | Not timed alone. In py-spy's samples, waking threads for uploads fell from 7% of the workers' time to 1%. |
| A checkpoint keeps the other sites' cached heartbeat replies | Not timed alone. Building statuses was 3 core-seconds. |

The third to fifth changes together took the sixth from 70.6 to 64.5 and from 67.6 to 65.7 core-seconds.

## Result

**The target is missed, and the full size shows no gain.** `alliance.toml` at 1c43a66d took 271, 270, 279 and 246 core-seconds, against 247, 256, 256 and 260 at e0a76cee. I had expected 205.

- The load average was 50 to 160, against 25 to 75. With every processor busy, each process shares its core and its caches. I did not measure by how much that inflates CPU time.
- The prefetch of `download-pacing.md` sends 32 GB more in version 1, and 4 to 5 more in versions 2 and 3, at about 0.8 s for each GB.
- The simulator asks for the status every second. That answer has grown, and was a quarter of the cores' Python samples in a report phase.

The sixth, with one worker in both, compares cbc07641 with 1c43a66d at the same time, at a load of 110. The plans' widths vary by chance, and the last version prefetches nothing.

| Version | Core-seconds before | After | GB moved before | After |
| --- | --- | --- | --- | --- |
| 1, with the cold start's downloads in the bytes | 63.0 | 70.7 | 19.7 | 26.6 |
| 2 | 68.5 | 71.6 | 15.3 | 18.5 |
| 3 | 66.3 | 62.2 | 15.3 | 13.1 |

So in a federation's first rounds, the prefetch costs as much as these changes gain, apart from the worker count. A run on a quiet machine, and one of later rounds, are missing.

## What failed

- **A record layer outside OpenSSL** gained nothing; see `record-layer.md`.
- **A new buffer for each chunk** (8033970d) looked like a gain in the benchmark, whose consumer never suspended. At full size, a tick's slow uploads hold their chunks together while a
  thread writes them. That exceeds the allocator's trim threshold, so every tick faulted the pages in again: 3.6 core-seconds in 80 s. With it, version 2 took 264 core-seconds at a load of
  80 to 180, against 273 before all changes. e2d5feb9 reuses the buffers, and the benchmark now suspends for slow uploads.
- Without `SSL_MODE_RELEASE_BUFFERS`, and with served pieces of 512 KiB, the benchmark did not change beyond its noise.

## Considered, and not built

| Option | Why not |
| --- | --- |
| Serving from verified memory | Reading and checking costs 0.22 s for each GB, or 9 core-seconds. Each worker would fault in 110 MB a round, at up to 5 s for each GB here, and still read main memory once. |
| Session resumption | About 3,000 handshakes cost an estimated 7 core-seconds. A resumed one still needs the key exchange, which is P-384 on this machine. |
| Fewer heartbeats of sampled sites | They are how a site finds a silent node, so a failover would take up to 12 s longer, for about 5 core-seconds. |
| A path for heartbeats without aiohttp | No part of a heartbeat has a tenth of its cost. I estimate a gain of 6. |
| The fast TLS transport for requests between nodes | About 5 core-seconds, and a second implementation of the client's certificate checks |
| An HTTP cache for deltas | It needs a port without mutual TLS and a key for each version, and so a review of the threat model. |

New pages cost up to 5 s for each GB here, because the host takes free ones back. The first round therefore spends 25 to 30 core-seconds on its upload memory, and every round about 15 on files.

## Changed tests

None was deleted. In the fluid model of `test_download_pacer.py`, a site that has never trained now holds the previous version, and the limit of the peak fell from 3.0 to 2.5 Gbps.
`test_site_that_has_never_trained_waits_only_for_a_busy_node` covers such a site without a model.
