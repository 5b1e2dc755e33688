# What a round costs the coordinator

## Problem

At 3d1cebe a steady round of `alliance.toml` took 460 to 560 core-seconds, against a target of 230. On unshaped links a
round took 332 core-seconds and 54 s, against 217 and 39 s at 6529021. Neither had been profiled.

Unless stated, figures are from a 32-processor AMD EPYC virtual machine (family 25) with a load average of 70 to 180.
Variants ran at the same time, so they shared that load. It inflates the cost of a wake-up most.

## Profile

`perf` on all coordinator processes, for 150 s of the first upload phase of `alliance.toml`; 232 core-seconds in all:

| Process | Work | Seconds |
| --- | --- | --- |
| Workers | The first touch of new page cache | 45 |
| | Python and the event loop: chunks, thread switches, heartbeats | 49 |
| | Socket reads and writes | 24 |
| | OpenSSL, with its copy of each record | 26 |
| | Scheduling and `epoll` | 14 |
| | File reads, writes and checksums | 12 |
| Cores | Mirrors, checkpoints, additions, the driver, status requests | 33 |
| etcd, supervisors | Heartbeats and polls | 15, 7 |

- No single cause is large. A wake-up with cold caches costs 0.2 to 0.4 ms, so the count of wake-ups matters more than the code that they run.
- The first touch is a property of this virtual machine, whose host takes free pages back after 2 s. The same writes cost 12.1 s in
  one run and 0.4 s in the next, which found the pages still backed. That looked like the regression at first, and was not.
- `py-spy --gil` put 27% of a worker's samples on the line that wakes a pool thread. That was preemption. A sampler driven
  by the thread's own CPU clock put 1% there.

## The unshaped regression

Two causes, found by printing the system's counters every 1.5 s during half-size rounds (300 sites) on an idle machine.

1. **Thread switches.** Each MiB went to a thread, whose `open`, `fstat`, `pwrite` and `close` each waited for the GIL again.
   Workers switched context 137,000 times in a round of 120 sites, against 30,000.
2. **Write-back.** The accumulator moved each upload through main memory four times, and the cores' system time rose from 3 to 14 s. It
   fell behind, so commits came late, and staged files reached the kernel's threshold of 12 GB of dirty pages. The disk then wrote 1.7 GB/s of files that
   were about to be deleted. 6529021 peaked at 9 to 11 GB. Admission also stopped at the very count at which a checkpoint began.

The other suspects were small or innocent. The checksums of served pieces cost 0.02 s for each GB, and their copy 0.1 to 0.3.

## Changes

| Change | Measured alone |
| --- | --- |
| An upload keeps its file open | 2.55 to 2.33 s for each GB on the alliance's slow links; 1.79 to 1.61 at 500 Mbps |
| Chunks of 2 MiB | 2.33 to 2.10; 1.61 to 1.47, together with the next |
| Chunks no longer end at multiples of their size | A chunk cut by the timeout caused a second one. At 4 MiB: 1.88 to 1.72. |
| A served piece is read on the event loop with `RWF_NOWAIT`; a miss goes to a thread | Not measured alone. It removes one switch for each MiB. |
| An upload is hashed and added block by block | 0.33 to 0.16 s for each GB, and a core no longer holds a whole upload |
| A checkpoint begins at 24 uploads, and admission still stops at 32 | Not measured alone |
| Sessions that no phase awaits are read together, every eighth of a heartbeat | Idle workers: 0.143 to 0.107 cores. Every half heartbeat: 0.096. |
| The resident size is read only after a process has worked | Not measured alone; the loop was 5% of an idle worker |

Adding before the digest is known keeps the guarantee of `verified-bytes.md`: the bytes that are added are the private bytes that are hashed, and
a wrong digest invalidates the sum before any checkpoint can copy it. A rebuild adds at most 32 files again. After the first corrupt upload of
a run, a node verifies each upload in a pass of its own, so sites cannot make it rebuild repeatedly.

**The parser bypass stays.** On the alliance's slow links, with the file write, aiohttp's parser cost 5.7, 6.2 and 6.5 s for each GB, and the bypass 2.2, 2.4 and 3.6.

## Result

`alliance-unshaped.toml` on an idle machine with 32 processors, three alternating runs. Cells are version 2: the median, then the worst.
7d5d8ea also has a new bandwidth budget, which leaves 8% of the CPU idle. Dirty pages now peak at 9 to 11 GB.

| Commit | Round, s | Coordinator CPU, s | Publish time, s |
| --- | --- | --- | --- |
| 6529021 | 39.5, 40.9 | 209, 226 | 2.09, 2.11 |
| 3203f4f, in an earlier set of runs | 53.9, 70.3 | 332, 362 | 2.32, 2.42 |
| 7d5d8ea | 45.5, 46.0 | 248, 278 | 2.25, 2.48 |

The regression is smaller, but not gone. In half-size rounds, 6529021 took 107 to 113 core-seconds; with fewer thread switches, 131 to 136; and with
all changes, 117 and 118 in the two runs that the host did not disturb. What remains is probably the copy of each verified byte.

On shaped links: `alliance.toml` with its 2,400 sites and its faults, and with parameters and times divided by 8. The same machine and method.
The work for each site and message does not shrink with the model, so these CPU times cannot be scaled to the full size.
The comparison includes every change between the two commits.

| Version | Commit | Interval, s | Coordinator CPU, s | Publish time, s | GB into the replicas; out of them |
| --- | --- | --- | --- | --- | --- |
| 2, no fault | 6529021 | 70.2, 71.4 | 174, 189 | 0.88, 1.45 | Not reported |
| | cd0b6e7 | 52.3, 52.5 | 127, 134 | 1.20, 1.27 | 7.00, 7.04; 6.20, 6.29 |
| 3, leader killed at 97% of the upload | 6529021 | 62.3, 66.5 | 188, 236 | 0.91, 1.36 | |
| | cd0b6e7 | 54.1, 54.2 | 140, 141 | 1.26, 1.34 | 7.58, 7.69; 5.83, 5.97 |
| 4, leader killed during reveal | 6529021 | 62.0, 63.5 | 159, 190 | 1.87, 2.37 | |
| | cd0b6e7 | 52.1, 53.0 | 124, 124 | 1.90, 2.04 | 6.72, 6.75; 4.68, 4.73 |

No live site was cut off in these versions. In version 1, 6529021 cut off 51 to 70, and cd0b6e7 none. The host delayed the first pair of runs.
The full size was not measured after these changes. Their separate gains add up to about 100 core-seconds, so the target of 230 is still missed.

## Tried or considered, and not kept

| Option | Result |
| --- | --- |
| Writes on the event loop, as in 6529021 | 1.74 against 2.33 s for each GB. A stalled disk would stop the worker's heartbeats, and ext4 has no `RWF_NOWAIT` for writes. |
| All slow uploads wake at the same instant, and share one thread job | 1.85, 2.00, 2.80 against 2.20, 2.44, 3.56: about 15 core-seconds a round. A node's progress reports would come in bursts, which its bandwidth budget reads as rates. |
| Chunks of 4 MiB | The same as 2 MiB within the noise, with twice the buffers |
| Blocks of 256 KiB for the addition | 0.22 against 0.16 s for each GB |
| OpenSSL keeps its record buffers | No change |
| All periodic timers on one grid of 0.5 s | Idle: 0.335 to 0.310 cores. Watchdogs count ticks so that an overloaded loop waits longer, and a grid would undo that. |
| etcd with `GOMAXPROCS=1` | Idle etcd: 0.085 to 0.065 cores. One page fault on a slow disk would then stop its heartbeats. |
| `O_DIRECT` for staged uploads | Not built. It avoids the first touch, but every upload would be written to the disk and read back. |
| Deleting a fast upload's file once it is added | Not built. A rebuild after a failover would need up to 32 sites to send again. |
| Overriding the system's choice of P-384 | Handshakes are 8% of the workers' main threads here. The choice is the administrator's. |
