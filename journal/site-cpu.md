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

## Not kept

- Overwriting the held model's file (8448658) cut the file system's share from about 0.16 to 0.03 s. But a crash during the
  write lost the held model, and left no prefix from which a download continues. An existing crash test failed on it.
- Two alternating files would keep the held model, but double the disk space for good and leave no prefix either. Not built.
- A spare buffer for the next model would need 509 of the 531 MiB allowed. Not built.

The rest of the gap to the roofline is spread out: the new file 0.15 s, NumPy 0.17 s, the interpreter 0.13 s.
