# Where a short round's time goes

## Problem

At 100 sites and 1M parameters (`benchmarks/scenarios/peer-100x1m.toml`), a round should be 30 times faster than Flower's SecAgg+, and its publication 150 times.
Both programs get the same 8 cores. On a quiet machine Flower takes 38 to 48 s and 28 to 35 s, so the targets are about 1.4 s and 0.21 s.
At 8192fe8d most rounds took 3.0 s, against 2.4 s with 0.3.0.

**Quiet** figures are from an idle 32-processor AMD EPYC virtual machine, in three alternating runs. **Loaded** ones are from a like machine at a load average of 30 to 110.
There, wall times vary by a factor of two, so only counts, CPU times and the order of events are useful.

## The limit

All 100 simulated sites share the 8 cores with the three replicas, and none shares a signature check with another. CPU time of one round, loaded, from `perf`:

| Work | Core-seconds |
| --- | --- |
| Sites: 21,000 Ed25519 checks, of key lists and three certificates | 1.2 |
| Sites: X25519 and the shares' AES-GCM | 0.6 |
| Sites: masks, rounding and the synthetic updates | 1.0 |
| Sites: TLS, copies and sockets | 1.2 |
| Sites: 920 durable writes | 0.4 |
| Sites: the interpreter and the event loop | 2.5 |
| Sites: the rest | 0.4 |
| Workers; cores; etcd | 1.9; 1.4; 0.1 |
| The simulator's director | 0.6 |
| **Total** | **11.3** |

That is 1.4 s on 8 cores without any wait. Two quiet machines needed 12.5 and 10.3 core-seconds, or 1.6 and 1.3 s. The work inside libraries and the kernel alone is about 5 core-seconds, or 0.6 s.
A round also has 13 to 15 commits of about 10 ms, and ten barriers at which cores idle.

## Each change by itself

| Finding | Change | Gain |
| --- | --- | --- |
| During the uploads, workers read the sessions in batches, once a second. A killed site's FIN waited in that batch, and its lease began only then. | A second epoll instance watches only for the end of a batched connection. | Quiet: the upload phase took 1.42 to 1.73 s in six of nine rounds, and then 0.69 to 0.90 s in all. |
| An upload bypassed aiohttp's parser, so its connection had to close. The next download began with a handshake. | For a body of up to 8 MiB, the worker passes as many zeros through the parser, and the connection stays open. | 40 handshakes a round instead of 115. Loaded: about 0.3 core-seconds at the sites and 0.1 at the workers. |
| Each request decoded the whole environment twice, to select a proxy. | It first looks for the variable. | Loaded: 0.12 of the sites' core-seconds. |
| The nodes' last checkpoints and the freeze were four consecutive commits. | Checkpoints that wait together share a commit. The last one also freezes the survivors. | Two or three commits instead of four. With the changes above and both of those that failed, a quiet publication went from 0.35 to 0.42 s to 0.33 to 0.39 s. |
| The last checkpoints began only when the last lease of a killed site had ended. | They begin 0.5 s earlier. The site can still return, which costs one more checkpoint. | Not timed alone. With it, and without the two failed changes, a quiet publication took 0.22 to 0.30 s. That machine ran Flower 10% faster. |

The publication's time begins when the leader stops waiting for sites. So the last change moves work out of it only in rounds that end with a lease.

## What failed

- **Decoding in tiles of 2^16 values.** Four threads fault in about 10 MB of temporary arrays each. In a loaded microbenchmark, tiles cut the faults from 8,100 to 2,800, and the time from 56 to 26 ms.
  On the quiet machine the step took 68 ms instead of 50. Presumably pages are cheap there, and four times as many NumPy calls contend for the GIL. It was removed.
- **Dividing 360 key exchanges among the three workers**, instead of 20 ms in the leader. The reveal phase took 0.08 to 0.11 s, against 0.09 to 0.10 s. The last members still occupy the cores then.
  It was measured together with the tiles, and removed with them.
- **Wrong guess:** the five phases of the small sums explain the difference from 0.3.0. The four of the committee take 0.16 s together, of a difference of 0.6 s.

## Result

**Both targets are missed.** Quiet, with versions 2 and 3 of each run; the median, then the worst. `benchmarks/results/flower.jsonl` has the runs.

| | Flower 1.42 | 0.3.0 | ebe05c60 | Flower / ebe05c60 | Target |
| --- | --- | --- | --- | --- | --- |
| Round, s | 42.3, 43.7 | 2.37, 2.55 | 1.77, 1.97 | 24 | 30 |
| Publication, s | 30.8, 33.0 | 0.384, 0.477 | 0.267, 0.299 | 115 | 150 |
| Coordinator core-seconds | | 3.9, 4.5 | 3.0, 3.5 | | |

```sh
python benchmarks/run_scenarios.py benchmarks/scenarios/peer-100x1m.toml --cores 8 --no-shared-cache \
    --flower FLOWER_PYTHON DRIVER
```

The phases take 0.31 s for keys and downloads, 0.21 for shares, 0.17 for reports, 0.14 for the small sums, 0.65 for uploads, and 0.25 from the confirmation on.
In two of three first rounds the report phase took 0.9 s. The cause is not established.

Other sizes were measured only loaded, at 494e36bb. There it is still slower than 0.3.0, because these rounds gain little from the changes and pay for the reports.

| Seconds | Load | 0.3.0 | 494e36bb | Flower |
| --- | --- | --- | --- | --- |
| 10 sites, 1,000 parameters, 33 rounds in three alternating runs: round; the median, then the worst | 61 to 71 | 0.88, 1.31 | 1.19, 1.45 | |
| Its publication | | 0.44, 0.74 | 0.40, 0.59 | |
| 600 sites, 100,000 parameters, one run: round | 28 to 49 | 14.0, 14.2 | 16.7, 18.4 | 242 |
| Its publication | | 1.44, 1.54 | 1.45, 1.68 | 187 |

A second run at 600 sites took 11.7 and 11.9 s with 0.3.0 at a load of 41, and 38 and 46 s with 494e36bb at a load of 165. The series was then stopped.

## What stands in the way

- **The round is bound by CPU, and the profile is flat.** Apart from the signatures and X25519, no function of a site has 7% of its event loop's time. The target needs about 3 core-seconds less, of 10.3.
- **Signatures.** Batch verification would about halve their cost. No dependency offers it, and a curve implementation of our own needs a review.
- **The publication is a chain of three committee phases, four commits and one replication.** In the reveal phase, 64 members check 48 signatures each on seven event loops, which takes 30 to 40 ms. Real sites would do that in 3 ms, in parallel.
- **Decoding** takes 18 ms of one warm core, and about 50 ms in the leader. A fused C function would save an estimated 15 to 30 ms.

## The control path of the main job

`alliance.toml` with 24,000 parameters, no link limits and 70 s of training leaves the control path alone. Loaded, a round of 85 s took 38 core-seconds, of which the event loops had 29.

| Work | Core-seconds |
| --- | --- |
| Handshakes in the workers | 3.1 |
| Garbage collection and trimming | 1.6 |
| `secagg status` at 1 Hz, about 17 ms each | 1.5 |
| The driver, with all planning | 0.7 |

So the status costs about 7 core-seconds in a round of 400 s, and only while something polls it. It makes ten passes over the roster, of which the largest has a third of its time.
A cache would remove that cost, but would show operators old problems to speed up the simulator, so none was added. The draw for several jobs was not profiled.

## Changed tests

The saved commit shifted the deterministic schedules, and exposed a wait for killed sites; see `degraded-nodes.md`.

- `test_bytes_of_a_stalled_body_are_yielded` expected `Connection: close` after a body of 5 MiB. Two new tests require it for a large body, and for bytes behind a body.
- The deterministic network delivers the end of a batched connection at once, as the real one now does.
- The injected bug `accept_duplicate_upload` patches the function in its new caller.
