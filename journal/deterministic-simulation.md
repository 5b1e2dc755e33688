# Production code in the deterministic simulation

## Problem

The first deterministic simulation ran 3,000 seeds at 0.043 CPU seconds each, but around a test-only
copy of the driver, the election and the accumulator. It executed none of `coordinator/` and almost
none of `site/`. Every fault found on real machines (a slow leader, a slow follower, a drifting clock)
was in code that it did not run, and every protocol change had to be made twice.

## Options

| Option | Verdict |
| --- | --- |
| Inject typed peer calls, a blob store and a staging area, with in-memory versions of each | Not built. The handlers, their cancellation and the file locks would stay outside, and ingest, presence and pacing were being rewritten, so each interface would have moved. The lock bug below is invisible at that level. |
| One virtual-time loop for all processes | Not built. It cannot kill a process without running its `finally` blocks, pause one, or give it its own clock. |
| Real threads that pass a baton, for executor jobs | Not built. It would allow a stall in the middle of a job, but deadlocks on any lock that is held across an fsync. |
| One loop for each process; real aiohttp on in-memory byte streams; real files on tmpfs, with the system calls intercepted | Chosen. The production code needed a clock function, the store as an argument of `run_core`, and the garbage collector's loop moved to the entry point. The rewrite of ingest then ran with no change to the simulation. |

The leader's fault gate was an environment variable that could block a production leader forever. It is now a
callback of `NodeServices`, which only the simulators' entry points set.

## Cost

Measured on a shared AMD EPYC under a load of 40 to 170, in CPU seconds for each schedule.

| Kind | Seconds |
| --- | --- |
| No fault, two versions, 4 sites | 0.55 |
| `minority`, `mixed` | 1.2, 1.4 |
| `degraded`, `slow_uploads` (1 MB model) | 2.1, 4.2 |
| `long_round` (21 sites, 600 s) | 9 |
| `600_sites` (600 s) | 140, and 0.9 GB |

Two goals were missed. The suite runs about 700 schedules, not thousands: one costs 30 times the old one, and the
profile is flat (no function above 5%; the rest is aiohttp, asyncio and the production code).
A round of 600 sites takes minutes, not seconds: each of its runs makes 307,000 X25519 exchanges and as many
encrypted shares, which were more than half of a short round's profile. Fake cryptography was rejected, because the
checks of P2 and P3 rest on the real masks and shares.

## What it found

With the fixes absent or reverted, it finds the slow leader, the slow follower, the drifting clock, the retry
rule's permanent block, and the diverged and the overweight site. About 2,500 schedules also found five new faults:

| Schedule | Cause | State |
| --- | --- | --- |
| A node's link slows down while it sends a checkpoint | Its trickling request held the blob's lock on the receivers. The site moved, the next node built the identical blob, and waited for that lock until the deadline. | Fixed |
| A node loses power for 0.5 s while a site awaits a reply | The control connection returned to the same node, so the half-open request waited for its 30 s timeout | Fixed |
| The path from the leader to one follower is cut | A site moved to that follower, and got the short lease of a broken connection | Fixed |
| One of a node's two workers hangs | The node counted as healthy. A site with its control connection on the other worker waited for the hung one until the deadline. | Fixed: a node that lacks any worker counts as lost |
| The leader's CPU becomes 300 times slower | No probe measures the CPU, so it keeps leading and the attempt misses its deadline | Open: `slow_cpu` |

A check of event loop lag was not built for the last one, because a healthy leader of a large round also lags more than
its followers.

## Wrong guesses

- Random crashes, pauses and partitions would produce duplicate uploads. With the duplicate check removed, 175
  schedules found nothing: a node sees the other's commit first. Killing a node's workers during an election
  of the store finds it in 9 of 20.
- A slow follower would be found at once. With 4 sites, a random follower often has none: 0 of 3 schedules, against 5 of 6
  when the follower is drawn by its sites.
- Cancelling the tasks would end a simulation. Their `finally` blocks await executor jobs, which must still run.
