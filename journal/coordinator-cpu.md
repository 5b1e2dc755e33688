# The coordinator's CPU: TLS, staging and concurrency

## Problem

The target for one alliance round is 150 core-seconds. `baseline` took 304 to 321 on a quiet machine
with 32 virtual processors (AMD family 25), and about 200 on a newer one (family 26). The simulated
sites saturate every core of both, so each coordinator process shares a physical core.

A profile of `baseline` showed 40% kernel, 19% the system's OpenSSL, 15% Python, 14% libc (copies)
and 7% BLAKE3. No single part dominated.

## TLS stack

CPU seconds for each GB on the server, one connection on loopback, one run each on a loaded machine.
Differences below 25% are noise.

| Stack | Send | Receive | Receive, hash, new file | The same, reused file |
| --- | --- | --- | --- | --- |
| uvloop with the system's OpenSSL 3.0 | 1.20 | 1.01 | 1.65 | 1.34 |
| `ssl` directly on the socket | 1.02 | 0.99 | 1.67 | 1.29 |
| `ssl` on memory buffers | 1.24 | 0.92 | 1.63 | 1.30 |
| **pyOpenSSL on the socket (OpenSSL 4.1)** | 0.84 | 0.74 | 1.34 | 1.03 |
| No decryption at all | 0.61 | 0.27 | 1.10 | 0.63 |

The `cryptography` wheel's OpenSSL encrypts at 8.8 GB/s here, against 2.7 GB/s. pyOpenSSL was chosen,
as a transport under aiohttp. The guess from this table was a gain of a third. In the full round it
was a tenth: 315 to 281 core-seconds (medians of three alternating runs).

Not kept: memory buffers under pyOpenSSL (0.61 against 0.52 to receive), and calling `SSL_read`
through private bindings (0.49 to 0.55, no clear gain in isolation). Frames of AES-GCM outside TLS
were not built, because every connection must be mutual TLS.

## Later changes

These were measured alone only as shown. `docs/performance.md` names the commit of each current figure.

| Change | Measured alone |
| --- | --- |
| XXH3-128 for the upload digest | 0.015 against 0.18 s for each GB; BLAKE3 fell from 7% of the profile to 1% |
| One `SSL_write` for each chunk, with `TCP_CORK` | 0.53 and 0.70 against 0.54 and 0.52 in two runs: within the noise |
| libsodium for Ed25519 verification | 55 against 92 microseconds |
| Importing `ml_dtypes` only for bfloat16 | 0.6 s less CPU at the start of every process |
| Fewer workers when replicas share a machine, larger response chunks, checkpoints up to 15 s apart, glibc's trim threshold | Not measured alone |

Overwriting the files of committed uploads saved 0.3 s for each GB in the table above, and lost in the
full round. It is in 97bc8fb, and was removed. With it, publishing took 6.8 and 8.3 s, at 261 and 254
core-seconds and 25 GB of disk; without it, 2.8 and 3.8 s, at 241 and 224 core-seconds and 13 GB. These
are single runs on a shared machine, and tests overlapped the first. The likely cause: reused pages
stay dirty until the kernel writes them back, which delays every fsync, while a new file is deleted first.

## Concurrency

Unbounded transfers were the largest loss on real machines (`separate-machines.md`): with 200
downloads for each node, the link dropped packets, the leader stepped down, and fast sites measured
themselves as slow. A fixed bound cut the round from about 102 to 79 s, and CPU from about 570 to 350
core-seconds.

| Rule for a turn | Verdict |
| --- | --- |
| While a core is idle | The first version, for uploads. It ignores the network |
| A fixed count | Slow or stalled sites would hold the turns |
| A fixed count, released by a transfer that proves slow | On a saturated link every transfer looks slow, so more would be admitted |
| **Each transfer counts by its rate, up to 14 MB/s; at most three in all** | Chosen. A saturated link keeps the sum high, and slow sites add almost nothing |

The price: sites near 100 Mbps get about 42 MB/s from a worker, even if the node's link has room.

## What is left

In a round of 300 sites after these changes, the sampled time was 23% the workers' socket calls, 20%
their Python, 9% their copies, 8% staging writes, 8% AES-GCM, and 15% the core's kernel time for
blobs. Python is mostly one call for each 16 KiB record. Reaching 150 core-seconds on the slower
processor would need the record loop in native code, or kernel TLS; neither was tried.
