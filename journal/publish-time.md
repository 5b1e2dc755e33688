# Publish time, and the memory of a large model

## Problem

From the last upload to the first read, the alliance round with 60 dropouts took 2.2 to 2.3 s on
machine A of `docs/performance.md`, against a target of 2 s. The steps ran one after another: final
checkpoint 0.25 s, confirm and reveal 0.2 s, unmasking 1.17 s, decoding 0.21 s, replication 0.23 s,
commit and first read 0.2 s.

Figures marked B are from 6 cores of machine B while other work saturated the rest.

## The roofline was wrong, not the kernel

The roofline of 0.7 s assumed 26 GB of mask a second on each of 32 cores. Machine A's 32 virtual
processors are hyperthreads, and two share the AES units. At two 256-bit rounds a cycle and 8.28
rounds a block, 16 cores give 124 bytes a cycle: 430 GB/s at an assumed 3.5 GHz. Unmasking already
ran at 440 GB/s (512 GB in 1.17 s). Larger tiles could save at most 3% of the rounds, so the kernel
is unchanged. What can be gained is the serial work around it.

## The pipeline

Masks are removed in ascending order. The thread that completes a block of 2^18 values decodes it.
Its bytes are appended to two streams, the model and the delta, which are hashed, written locally
and sent to a follower as they grow. This needed three changes:

- The rounding plan comes from the trailer, so the trailer is unmasked first.
- A stream has no digest until it ends. The follower names the file by the digest that it computes,
  and the leader counts the copy only if that equals its own. A stream ends only after the vector's
  checksum has passed; until then the copies are temporary files.
- Peers took ranges from the back of the vector, which would leave most of a stream for the end. They
  now take them from the front, like the local threads, which still redo whatever is outstanding.

The step `decode` in the leader's log therefore includes the pairwise masks, and `replicate` is only
the last fsync.

## Result

Machine A, three alternating runs each, in seconds. Each run is one version with 60 sites dropped
before their upload. "Before" is 605331c. "After" also has the changes of the same period to the
upload path and to the sites' CPU, which account for most of the gain at 100k. The host was busiest
during the first pair.

| Workload | Measure | Before | After |
| --- | --- | --- | --- |
| 600 x 20M, 32 cores | Publish time | 2.62, 2.42, 2.49 | 2.46, 2.03, 2.01 |
| | `unmask` + `decode` + `replicate` | 1.84, 1.68, 1.71 | 1.63, 1.41, 1.31 |
| 600 x 100k, 8 cores | Publish time | 1.23, 0.96, 1.03 | 1.08, 0.81, 0.92 |
| | `unmask` + `decode` + `replicate` | 0.31, 0.24, 0.31 | 0.31, 0.25, 0.27 |

The target of 2 s is still missed. Of the 2.01 s, AES needs about 1.17 s, the final checkpoint takes
0.32 s, confirm and reveal 0.21 s, and the commit and the first read 0.14 s. `unmask` takes 0.17 to
0.23 s for about 0.11 s of self masks, because it waits for the last batch of pairwise seeds. Applying
batches as they arrive could recover part of that, and was not tried.

## Each change by itself

| Change | Before | After |
| --- | --- | --- |
| The pipeline, 100 x 10M with 25 dropouts, B: `unmask` + `decode` + `replicate`, three alternating runs | 0.56, 0.68, 0.71 s | 0.57, 0.51, 0.50 s |
| The same runs, `replicate` alone | 0.20, 0.21, 0.21 s | 0.04, 0.04, 0.06 s |
| Trailer masks summed in batches, 6,400 seeds, B. The pairwise part then moved to the workers that derive the seeds | 37 ms | 11 ms |
| `sync_file_range` after every 8 MiB of a durable write of 80 MB, B, median of nine | 74 ms | 47 ms |

On 6 cores the pipeline is bound by CPU, so it mostly moves work into `decode`.

Two changes were not timed. A piece now holds at most 256 MiB of mask, where it was 32,768 words
whatever the seed count; a vector of 100,000 values had only four. And aggregators copy share tables
during the upload phase. At 6,000 sites the tables have 443 MB, and nine aggregators all fetched them
from the leader when the reveal phase began. At the measured 450 MB/s of that link this takes 8.9 s,
which matches the 8 s that `separate-machines.md` left unexplained. That run was not repeated.

## Tried or considered, and not kept

| Option | Result |
| --- | --- |
| Key agreements in the leader's threads, with libsodium, which releases the GIL | 5,820 agreements, B: 0.30 s on 1 thread, 0.22 s on 3, 0.37 s on 6, 0.44 s on 32. Handing over the GIL costs as much as an agreement. They stay divided among the worker processes; none is repeated |
| libsodium in those workers' threads | 0.087 against 0.113 s with three workers on 6 cores, B. Not worth a second X25519 path |
| Receiving blobs with `iterate_body`, which halves the CPU of an upload | 80 MB, B: 0.26, 0.20, 0.26 s against 0.17, 0.18, 0.25 s. The writing thread needs a copy anyway |
| Replicating only the delta | Not built. It saves 80 of 125 MB, but P1 would then depend on the replica's copy of the base version, and the streams already hide the transfer |
| Asking only the certificate's signers to reveal | Not built. It saves a third of the simulated sites' CPU, which real sites do not share, and one vanished signer would cost a timeout |

## Memory

`large-model` reported 41 GiB for a model of 0.75 GiB. That figure sums the resident sets, so a mapped
file counts once for each process, although the kernel holds one reclaimable copy. Every process
mapped the head model to verify it, and each core mapped eight uploads at once. Verification now
drops each 16 MiB after hashing it, and a core maps one upload at a time. The report also has
`coordinator_peak_anonymous_bytes`, which is what a node must be able to hold.

That measure exposed a real excess: a reference cycle in task cancellation kept each round's running
sum until the next garbage collection, so a core held two.

50M parameters (191 MiB), three replicas with one worker each, second version, B:

| Sample | RSS before | RSS after | Anonymous, with the cycle | Anonymous after |
| --- | --- | --- | --- | --- |
| 10 | 4.30 GiB | 2.19 GiB | | 1.24 GiB |
| 20 | | | 1.78 GiB | |
| 50 | 4.11 GiB | 2.38 GiB | | 1.24 GiB |

Each process needs 45 to 65 MiB. Beyond that, a core holds one copy, the running sum (peak 239 MiB).
The leader's core holds about three while it publishes (peak 645 MiB with 10 sites, 639 MiB with 50):
the total, the new model, the delta, and each thread's temporaries. Workers hold none.
