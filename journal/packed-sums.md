# Small sums by packed shares

## Problem

An attempt needs two sums before its upload: histograms for the outlier limits, and bounds for the plan. Every upload waits for them,
and the main job has about 7 s of slack. No single report may become known, also if sites drop out between the steps.

## Options

| Option | Site, member, tables at n = 600 and 24 tensors | Verdict |
| --- | --- | --- |
| Masks, as for the vector (calculated, not built) | 74 kB, 106 kB, 37 MB | Each sum needs its own mask key, self mask and dropout recovery. Smaller only with hundreds of tensors. |
| Plain Shamir shares of the report (calculated) | About 0.9 MB, 2 MB, 540 MB | One polynomial for each element |
| **Packed shares** (measured) | 16 kB, 38 kB + 77 kB of keys, 10 MB | Chosen: a dropout needs no recovery, and the leader interpolates once. |

## Measurements

`python benchmarks/small_sums.py`: both sums, 20M float32 values, median CPU time of five calls on one AMD EPYC core. The load average was
about 60 on 32 cores, and a second run differed by up to a factor of 2 in single cells.

| n | Tensors | Bundle kB | Member kB | Table MB | Site ms: measure, report | Member ms: keys, add | Leader ms: table, restore |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 24 | 5.8 | 6 | 0.02 | 7, 2 | 1, 0.1 | 0, 0.3 |
| 100 | 24 | 8.4 | 12 | 0.84 | 7, 3 | 9, 1 | 1, 1 |
| 600 | 24 | 16.3 | 38 | 9.8 | 6, 4 | 67, 6 | 7, 3 |
| 600 | 300 | 64.3 | 151 | 38.6 | 13, 10 | 66, 6 | 13, 4 |
| 600 | 4,096 | 715 | 1,682 | 429 | 53, 51 | 52, 6 | 56, 11 |
| 6,000 | 24 | 33.7 | 312 | 202 | 8, 9 | 647, 62 | 122, 16 |
| 10,000 | 24 | 35.8 | 520 | 358 | 6, 10 | 1,168, 99 | 189, 17 |

At n = 600, half of a bundle is AES-GCM tags: 510 of 16 bytes. The table grows with n times the tensor count, and 4,096 tensors are its worst case.

## Decisions

- **The packing factor is at most t - 1.** The design had k = L - t + 1. At n = 5 and m = 3, which tolerates no colluder, that is k = t, so a
  polynomial has no random value. Every member would read a linear combination of every report, without any help from the coordinator.
- **One incorrect answer is found in one step.** Omitting each of t + 1 answers in turn takes t + 1 interpolations, about 3 s a sum at n = 10,000.
  The interpolant without one point differs from the full one by a known polynomial times the highest coefficient, and the checksum is linear. One matrix product therefore tests all candidates.
- **A signed set is not stored.** A site stores its attempt number before it creates keys, and never joins that run again, so a restarted member
  signs nothing. Storing each statement would add two fsyncs to each confirmation and no protection. The stored survivor statement went for the same reason.
  One audit line covers a sum's signature and its share.
- **A `SumRefusal` is not cached,** so a request that one node damaged can succeed through another. Only authentic ciphertexts give an answer, so it is the same in any order.
- **Pairwise masks cover only the bound set.** Outliers and late trainers then need no recovery of their mask keys.
- **Records cover one head, not one base.** With one record, a coordinator that holds a signed base could alternate between it and the head's model to erase the opened sets.
- **A site does not enforce `result_changed` by itself.** It would not see the authority's waiver in time, and a small federation whose sites had restarted would never publish.

## From the plan to the first byte

At n = 600 with 20M values, a site needs 0.9 ms to accept the plan and 3.5 ms to mask its first block (median of nine), one fsync for the audit line, and the `POST`'s round trip.

| Moved off that path | To | Gain |
| --- | --- | --- |
| A member's signature checks and key agreements | The training phase | 67 ms, measured |
| 108 pairwise key agreements | The training phase | About 5 ms, estimated |
| The shares of the self mask | The end of the upload | About 3 ms, estimated |
| TCP and TLS handshakes | After the report; a `GET /v1/head` every 20 s keeps the connection in the pool | 2 round trips, or 3 through a proxy; calculated. A test checks that the upload uses that connection. |

## Not solved

A coordinator that lies can put an outlier into the bound set, because its bound shares are already in the table, and so learn its blinded bounds. The site
still does not upload. Such a coordinator could also send it no limits. A signed maximum prevents both, because the site checks it before it reports.
