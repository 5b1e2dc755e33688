# History storage

## Problem

Every replica kept a whole model and a delta for each version: 125 MiB at 20M parameters, or 6.9 TB a year. The delta
already defines the version bit for bit. The target was 36 MiB a version with 12.5-bit deltas, and any version in under 10 s.

## The interval between whole models

A delta is 29.9 MiB and a model 76.3 MiB. Applying a delta takes 0.18 to 0.23 core-seconds (0.34 for one of format
version 1), and hashing the result 0.03.

| Interval | MiB a version | Most deltas for a read | |
| --- | --- | --- | --- |
| 8 | 39.4 | 7 | Computed. Over the target. |
| **16** | **34.64, measured** | 15 | `model get` took 6.3 s (worst of three 7.7 s) with a load average near 80 on 32 cores |
| 32 | 32.3 | 31 | Computed. About 12 s under the same load. |

The first plan kept the newest 4 models whole. Catch-up deltas for sites need 12, a constant 0.9 GiB.

## Who rebuilds

A client that rebuilds would download up to 525 MiB instead of 76, which is 44 s at 100 Mbps, and
`GET /v1/versions/N/model` would stop working. So the node rebuilds, one model at a time, into a cache of four files.
It answers `busy` after 0.1 s: a client hedges after 0.3 s, and would otherwise start the same work on all replicas.
`model verify` and `backup` read every version in order, so they apply the deltas themselves.

## When a model may be deleted

The digest of a delta is computed from whatever the leader encoded, so a delta can be intact and still not rebuild its
model. Each replica therefore rebuilds each version once, for 0.3 core-seconds.

| Option | Outcome |
| --- | --- |
| Rebuild just before deleting, without any stored state | The base is already deleted, so it costs 8 deltas on average. A replaced replica never learns which models must stay whole. |
| Rebuild in the scrub | 0.3 core-seconds for every 8 s of scrubbing on each replica, for ever. |
| **Rebuild once, and store the progress and the exceptions** | Chosen. The progress names a model, so a chain that a restore replaced is checked again. |

One mechanism serves new versions and a history from 0.1.0. A version whose files are unavailable is postponed, so it
does not block the later ones. The check has a cost: an empty replica also rebuilds the whole history once.

## What a corrupt file costs

A corrupt whole model is now rebuilt, which it was not before. A corrupt delta would cost up to 15 versions if it were
the only copy. With peers it is fetched again. For a single replica the options were a parity file for each group of
deltas (1.9 MiB a version more, and a file that no manifest names) or keeping every model. It keeps every model. A backup
is compact, and `restore --version` saves the part before a corrupt delta.

A worker caches a file's checksums, so it first noticed a corruption while sending, and answered with an error although a
peer had the file. It now opens the file again if no byte has been sent.
