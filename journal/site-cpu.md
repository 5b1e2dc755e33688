# A site's CPU time

## Problem

A round at 20M parameters cost a site 1.5 to 1.8 s, and the target is 1.3 s. In `perf`, the largest symbol was the
operating system's zeroing of new pages, with 27% of the samples. By caller: the new model's huge pages 12%, the new
model file 9%, the trainer's page faults 7%, the shared memory 5%. NumPy's loops took 27%.

A loop that allocates and frees 80 MB pays 11 ms for each allocation, but the agent paid about 200 ms, once a round.
The likely cause, not verified: this virtual machine returns idle free pages to its host. A microbenchmark hides it,
and the gain on bare metal is probably smaller.

## Roofline

An estimate for one core, which copies 80 MB in 8 ms:

| Work | ms |
| --- | --- |
| Six copies or passes over the model, and two subtractions of the base | 80 |
| New pages that isolation needs: the shared memory and the trainer's two models | 220 |
| A new model file | 30 |
| Huffman decoding, BLAKE3, masks and checksum | 150 |
| TLS and TCP | 100 |
| Total | 580 |

## Changes

Median CPU seconds a round in alternating runs of 7 versions, at a load of 43 to 177 on 32 processors.
Peak memory was 433 MiB in all of them.

| Code | Run 1 | Run 2 | Run 3 | Worst round |
| --- | --- | --- | --- | --- |
| Before | 1.65 | 1.83 | 1.50 | 2.14 |
| The delta overwrites the held model | 1.35 | 1.50 | 1.37 | 1.90 |
| Also the C functions | 1.14 | 1.29 | 1.25 | 1.63 |

Each C function alone, in CPU milliseconds for 20M float32 values, medians of five:

| Operation | NumPy | C |
| --- | --- | --- |
| `apply_delta`, with the two grid functions | 298 | 204 |
| The leader's `encode_block`, with the same functions | 475 | 278 |
| `subtract_values`, twice a round | 40 | 16 |
| `round_values` | 57 | 28 |

An upload or a hung call may still read the old model. A weak reference shows whether anything does, and the delta
then overwrites a copy.

## One pass for the delta, and prefaulted arrays

At 1.17 s, `perf` gave the operating system 43%, NumPy 13%, the C kernel 13% and the interpreter 10%. Each change alone,
in CPU milliseconds for 20M float32 values, medians of seven in a separate process:

| Change | Before | After |
| --- | --- | --- |
| `apply_grid_codes` decodes in place, instead of two C calls and eleven NumPy passes: all of `apply_delta` | 422, 473 | 107, 104 |
| `MADV_POPULATE_WRITE` before the copy into the trainer's 20 arrays, with their release | 89 | 60 |

The first figure includes page faults for temporaries, most of which the agent does not pay. Both together, in alternating
runs of 7 versions at a load of 104 to 165, with a peak of 433 MiB:

| Code | Run 1 | Run 2 | Run 3 | Worst round |
| --- | --- | --- | --- | --- |
| Before | 1.11 | 1.21 | 1.22 | 1.45 |
| After | 0.98 | 1.01 | 1.23 | 1.46 |

The load moves a run by as much as the change does.

## Not kept

- `MADV_HUGEPAGE` on the trainer's arrays gave 41 instead of 60 ms, but helps only tensors of 2 to 4 MiB, such as the
  benchmark's. NumPy sets it for larger ones.
- Overwriting the held model's file (8448658) cut the file system's share from about 0.16 to 0.03 s. But a crash during the
  write lost the held model, and left no prefix from which a download continues. An existing crash test failed on it.
- Two alternating files would keep the held model, but double the disk space for good and leave no prefix either. Not built.
- A spare buffer for the next model would need 509 of the 531 MiB allowed. Not built.

The rest of the gap to the roofline is spread out. The new file and the interpreter take about 0.1 s each.
