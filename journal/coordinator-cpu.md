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
through private bindings (0.49 to 0.55, no clear gain in that test; it was adopted later, together
with one buffer for many records). Frames of AES-GCM outside TLS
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

## A backlog of complete uploads

At 9dd17ef the unshaped alliance round peaked at 34 to 56 GiB of disk, against 14 at e1be6aa, and some upload phases took twice as long.
Listing the staging directories every 2 s showed up to 424 complete uploads, and under 5 GiB of partial ones. The accumulator added its whole backlog
before it committed, and only a commit deletes files. Beyond about 12 GiB the kernel writes dirty pages back, which probably slows each checkpoint further.
The likely trigger, not bisected, is that granted turns began to count as a third, so uploads arrive faster. One run of three versions each, on machine B:

| Variant | Peak of complete uploads, GiB | Rounds, s | Coordinator CPU, s |
| --- | --- | --- | --- |
| 9dd17ef | 32 | 39, 38, 32 | 266, 217, 206 |
| Commit at the limit, even with a backlog | 26 | 33, 39, 30 | 191, 256, 170 |
| **The same, and fast uploads wait during a backlog** | 11 | 31, 30, 30 | 174, 166, 165 |

The first change alone was the guessed fix, and is not enough: nothing slowed the arrivals once a checkpoint was late.

An independent review by a model found the cost of the wait. A site leaves a node that commits nothing only after its upload is complete, and now it could not
begin until half of the window had passed. With one replica's commits made to hang and the limit scaled down, a 60 s round took 34 instead of 11 s, and a 17 s round
cut off up to 5 of 30 sites. The wait therefore ends once a complete upload is older than a fortieth of the round, or 15 s. Those rounds now take 11.7 against 10.7 s,
and 10.9 against 10.5 s without a cut-off. Refusing the site as unavailable fixed only the longer round, and would also move sites away from a node that is merely slow.

## The upload path

The next profile showed that each uploaded record was copied three times between OpenSSL and the file:
by pyOpenSSL's `recv`, by the join of its results and by aiohttp's parser. The
changes below took the full round from 265 to 228 core-seconds. These are medians of three alternating
runs on the quiet family 25 machine, under `perf`: 259, 265 and 273 against 202, 228 and 229. Publish
time (2.4 to 2.6 s against 2.3 to 2.9 s) and memory (5.6 to 6.2 against 5.2 to 6.2 GiB) did not change.

Figures for single changes are core-seconds for each GB on a shared family 26 machine, where
differences below 25% are noise.

| Change | Measured alone |
| --- | --- |
| `SSL_read` straight into one buffer, instead of `recv` and a join | 0.47 and 0.64 against 0.94 and 1.18 |
| Large bodies bypass aiohttp's parser, and `SO_RCVLOWAT` wakes the worker once for each chunk | No clear gain with three senders on an overloaded machine: 1.21 to 1.33 against 1.16 to 1.51. It provides the aligned writes |
| Staging writes aligned to their size, so that the page cache uses large folios | Write, add and unlink: 0.50 to 0.66 aligned against 0.87 (256 KiB writes); 1.13 with unaligned 64 KiB writes |
| Those three, in a round of 120 sites | 51 and 48 against 62 to 67 core-seconds, in separate runs |
| Adding an upload in one thread | 0.12 against 0.36 with the pool and 1 MiB blocks. In the full round the core's Python, futex calls and page faults fell by about 5 s |
| The transfer queue wakes when a transfer ends, and polls 10 times less often | Not measured alone; the poll was 4% of the workers' Python samples |

The bypass leaves aiohttp's parser in the middle of a body, so the connection closes after the response.
That costs one handshake, and bodies below 1 MiB keep the old path. The record loop uses two private
names of pyOpenSSL's `Connection`, because `recv_into` copies as much as `recv`.

| Tried or considered | Result |
| --- | --- |
| One `recv` for each chunk, decrypted from a read-only memory BIO | System calls fell from 4.0 to 3.3 s for 6 GB, but the total stayed at 7.9 s: the extra copy and calls cost as much |
| Sending through a memory BIO, 256 KiB for each `send` | 0.76 to 1.18 against 0.67 to 1.10 on the socket |
| Request chunks of 1 or 2 MiB; response chunks of 4 MiB | Within the noise; 0.86 to 0.94 against 0.68 to 0.87 |
| `pread` instead of `mmap` for the addition | 0.13 to 0.20 against 0.12 to 0.14 |
| Adding 4 or 8 uploads in one pass over the sum | 0.12, the same as one at a time |
| `fallocate` before staging | 0.23 against 0.28 to 0.33 to write. Not kept: a file's size is its resume offset, and Python has no `FALLOC_FL_KEEP_SIZE` |
| Reused shared-memory slots instead of files | Not built. An upload must stay until its checkpoint commits, in case it has to be subtracted: 32 slots, or 2.5 GB, for each node. Staging now costs 15 to 18 s in all |
| The record loop in C | Not built. It would save only the interpreter's part of 2.6 million calls, estimated at 5 s |

On the shaped links of `alliance-small.toml`, one run each, a round took 29 to 35 against 30 to 35
core-seconds: no clear gain. The same number of sites was cut off, and versions 3 and 4 took 46.0 and 45.6 s
against 43.5 and 45.8 s.

Checkpoints and mirroring were left alone. A round of 108 uploads on unshaped links had six checkpoints
and mirrored nothing. A checkpoint follows at most about 32 uploads, so a full round has about 20
(extrapolated). Downloads are already slices of one shared mapping, with no copy before OpenSSL's.

A wrong guess: on the shared machine, staging writes were a quarter of the profile, nearly all in zeroing
new pages. That did not appear on the quiet machine. The likely cause is a host that takes free pages
back from its guest.

## What is left

Core-seconds in one full round of 228, on family 25 with every core saturated by the simulated sites:

| Work | Seconds |
| --- | --- |
| OpenSSL in the workers, of which AES-GCM is 31 | 42 |
| Socket reads and writes | 39 |
| Removing masks | 32 |
| Python and the event loop in the workers, sessions included | 32 |
| Staging and blob files: write and unlink | 19 |
| The workers' libc, mostly OpenSSL's copy of each record | 14 |
| Adding uploads | 7 |
| Upload and blob digests | 4 |
| The rest, with etcd and the supervisors | 39 |

The target of 150 is missed. On this processor OpenSSL's AES-GCM uses AES-NI without VAES, and AES-GCM,
sockets, masks, record copies and additions already take about 120 s. Kernel TLS would remove the copies
and most Python calls, but the measured kernel lacks it. The three supervisors and etcd members use 0.3
of a core between them (family 26, loaded), for their polls and heartbeats.

## Idle supervisors

Three idle supervisors, each with six sleeping children and an etcd member, pinned to two cores of a loaded machine
(family 26). Cores in total over 15 s, in three alternating runs:

| Variant | Supervisors | etcd |
| --- | --- | --- |
| Before | 0.115, 0.107, 0.104 | 0.134, 0.117, 0.114 |
| A report wakes the comparison of active replicas, instead of a 30 ms poll; etcd's heartbeat at 100 ms | 0.073, 0.076, 0.066 | 0.083, 0.097, 0.085 |
| `waitid` instead of `/proc` for stopped children; etcd with `GOGC=100` | 0.117, 0.095, 0.079 | 0.140, 0.114, 0.090 |
| Both changes to the supervisor, and none to etcd (kept) | 0.084, 0.060, 0.050 | 0.139, 0.115, 0.086 |

The unchanged etcd of the first and last rows shows the noise. The gain of `waitid` alone is within it, although py-spy had
put a fifth of the samples there. Half of the samples are HTTPS requests, mostly the reports, whose rate sets the detection time.
One run on uvloop gave 0.097 against 0.110, also within the noise. The slower heartbeat saves about 0.03 of a core and was
rejected: it leaves 5 heartbeats in an election timeout instead of 10.

## The unshaped round is slower than in 0.1.0

Two sets of three alternating runs of `alliance-unshaped.toml` on an idle machine; version 2, the median and the worst.

| Commit | Round, s | Against 6529021 | Coordinator CPU, s | Against 6529021 |
| --- | --- | --- | --- | --- |
| 373b84e | 64.9, 65.3 | 38.9, 45.2 | 337, 446 | 232, 249 |
| 3203f4f, whose pacing ends with the slow transfer | 53.9, 70.3 | 39.3, 40.7 | 332, 362 | 217, 222 |

The two sets overlap, so the change to the pacing shows no certain gain. One of the nine versions of 373b84e had an error of 9.5e-5 instead of
at most 1e-5, probably because an overloaded site measured its link as slow. None of the nine of 3203f4f did, but nothing rules it out.
Not profiled: the verification of served and staged bytes, and pacing while a site with a wrong rate still transfers.
`round-cost.md` has the later profile, and the causes.
