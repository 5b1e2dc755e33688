# Operator commands on a long history

## Problem

Commands had only run on federations with a few versions. A year of 10-minute rounds gives 50,000.
`benchmarks/operator_commands.py` fabricates such a chain, with real committee signatures and no
deltas, and times each command against three replicas. Figures are from 8-core AMD EPYC virtual
machines, whose speed varied by up to a factor of 2 between runs.

## Gaps before any change

24,000 sites and 50,000 versions, one run. The rooflines are estimates.

| Operation | Measured | Roofline | Cause |
| --- | --- | --- | --- |
| Catch-up of an empty replica | 6,125 versions in the first 61 s; about 490 s (extrapolated) | 20 s, to create 150,000 files and directories | Each blob of 4 to 8 KB cost a request, a lock file, four thread switches and three fsyncs. |
| `model list` | 71 s | 1 s, for 15 MB of manifests | It fetched each version's evidence for survivor names that the table does not print. |
| `model list --json` | 106 s | 5 s, for 28 million names | `json.dumps(indent=2)` runs in pure Python. The replica loads each evidence blob in its own thread. |
| `init` | 16 s | 2 s on 8 cores | One core: about half is file creation, the rest certificates. |
| `model get --version 1` | 4.4 s | 1.5 s | It verifies every link from the head. |
| 109 masks of 20M words, library kernel | 2.2 s | 1.5 s with this library | The C kernel takes 0.5 s. |

## Changes

2,400 sites and 5,000 versions, three alternating runs. Each change affects only its own row.

| Change | Before, s | After, s |
| --- | --- | --- |
| Catch-up fetches blobs of up to 128 KiB in batches of 100, and writes all before the first fsync | 28.7, 40.6, 32.4 | 10.6, 7.6, 8.3 |
| The table of `model list` uses manifests alone, and is printed in one write | 5.8, 5.5, 5.3 | 1.1, 0.8, 1.1 |
| JSON is formatted by msgspec, one version at a time | 9.4, 7.6, 8.3 | 6.4, 5.5, 5.9 |

With 50,000 versions these take 99 s, 4.2 s and 61 s.

## The second pass on `model list --json`

It was 12 times its roofline, and the catch-up 5 times. 24,000 sites and 50,000 versions, with the three replicas and
the command on three cores of a machine with a load average of 55 to 75. The runs alternated, and their outputs were identical.

| Variant | Seconds | CPU seconds of the command | CPU seconds of the replicas |
| --- | --- | --- | --- |
| Before | 59.6, 70.2, 63.1 | 26 to 29 | 43 to 62 |
| The worker reads a page of evidence in one thread, not 100 (one run) | 37.4 | 25 | Not measured |
| The same, and survivor names come from one array lookup | 22.4, 25.5, 25.7 | 11 to 13 | 20 to 24 |

The command and the replica still take turns. etcd and the core account for two thirds of the serving replica's CPU time, because each
manifest is read twice: for the chain, and again to locate its evidence. A request by digest would avoid that, but would let a site name any blob.

A profile of the catch-up shows its four writer threads in `fsync` for 45% of their time and in other file operations for most of the rest.
One `syncfs` for each batch would replace 150 of these calls, but it also flushes every staged upload on that file system. It was not built.

## Not done

- Concurrent evidence pages would spread `--json` over a replica's workers, but a site's queries are
  paced at 1 MiB/s, so several large pages at once could exceed the 5 s read timeout. `--start`
  avoids the cost.
- `init` runs once in a federation's life, so it has no process pool.

## A failure of the benchmark

One run wiped a replica while another had never joined, which lost the quorum. That machine's
ephemeral ports began at 16384, and an etcd port could not be bound. The benchmark now waits until
every replica serves, and loopback ports avoid the range that the kernel reports.

## A repetition on a busy machine

At 9dd17ef, on 8 cores of a machine that also ran test suites, the small case was within 20% of the performance page. With 50,000 versions the
queries took 15% to 45% longer, and the catch-up 148 s (worst 195 s) against 75 s. The code is an unlikely cause: with 5,000 versions (`medium`), three
alternating runs on one idle machine took 9.2 s (8.0 to 11.4) at 7dceef1, which recorded the 75 s, and 9.3 s (8.8 to 9.8) at 170ced2.
