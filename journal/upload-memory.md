# Uploads in reused memory, and the other costs of a byte

## Problem

A round of `alliance.toml` took 330 to 345 core-seconds, about 180 of them for uploads, downloads and the publication, and wrote 46 GB to
files. The targets were 125 and 20.

Unless stated, figures are from a shared 32-processor AMD EPYC virtual machine with a load average of 50 to 140, and variants ran at the same time.
Its host takes free pages back, so a new page costs 0.3 to 2.6 s for each GB, depending on the moment. All scenarios have `round_seconds=600`.

| Scenario | Sample | Parameters | Uplinks, Mbps | Workers of each replica |
| --- | --- | --- | --- | --- |
| Tenth | 60 of 240 | 20M | The alliance's | 2 |
| Dense | 90 of 360 | 20M | 20 and 1,000 | 2 |
| Slow | 96 of 96 | 6M | 2 and 5 | 2 |
| One node | 200 of 800, on a single replica | 20M | The alliance's | 5 |
| One node's uploads | 200 of 200, on a single replica, with fast downlinks | 20M | The alliance's | 5 |

## Profile

In the dense scenario, `pwrite` of staged uploads was 14.3 of the workers' 57.7 core-seconds in two rounds, most of it the zeroing of new pages.
Their threads cost 2 more. No other item was large. So the cost was not the file or its copy, but that each upload needs new pages.

| 720 MB in chunks of 2 MiB, s for each GB | First write | Later write | Read | Mapping it in another process |
| --- | --- | --- | --- | --- |
| ext4 | 2.59 | 0.07 | 0.05 | 0.06 |
| `memfd` with small pages | 0.63 | 0.25 | 0.11 | 0.16 to 0.5 |
| `memfd` after `MADV_COLLAPSE` | 1.12 | 0.04 | 0.04 | 0.00 |

My guess that shared memory is cheaper than the page cache was wrong. ext4 has large folios, and shared memory has none by default.
`MADV_COLLAPSE` ignores that default.

## Design

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which memory | One sparse `memfd`, which the supervisor creates and its children inherit | `/dev/shm` has 64 MB in a container, and outlasts a killed node. Reused files would still be written to the disk. |
| Access | `pwrite` on the event loop, and `pread` | Decrypting into a mapping would save about 0.06 s for each GB (calculated). A stale connection would then write during its whole wait, and the core would not add private bytes (`verified-bytes.md`). |
| Who knows a prefix's size | A table in the memory, so resumption, mirrors and a restarted core use the interface of the files | The core alone, which would cost a call for each request and lose the uploads at its restart |
| When a buffer is free | At the checkpoint | At the addition, which needs half of the memory. A rebuild of the sum would make up to 32 sites send again. |
| Which uploads | Those of 4 MiB or more that are not slow. One that takes over 60 s may use only the first half, because it starts first and uses its buffer once. | All: about 7.5 GB for each node (calculated). A slow upload must also outlast a restart of the whole node. |

The price is up to 4 GiB for each node that the kernel cannot reclaim, where it could write back the page cache. The simulator's report includes it.
The first round allocates it, so the gain starts in the second.

## Each change by itself

| Change | Gain |
| --- | --- |
| The upload memory | Dense, two rounds: the workers' writes and their threads fell from 16 to 1.2 core-seconds, and cores spent 2.2 on allocation. An upload now costs a worker 0.9 s for each GB. Tenth: 6.55 to 3.39 GB written a round; workers 35.0 to 30.6 core-seconds, in consecutive runs. |
| Checkpoints at the plan's widths, without unchanged segments | 80 MB become the size of a full-width upload, about 61 MB in the main job. Packing replaces the copy, and takes 13 ms. Not timed in a round. |
| Only uploaded words are unmasked | In proportion to the unchanged segments, so nothing in the main job. Not timed. |
| Slow uploads are read, and progress is reported, at multiples of 1.5 s | Slow, two rounds: cores and workers took 39.3 core-seconds before and 36.3 after. `round-cost.md` rejected this because reports would come in bursts; now each report follows one burst. |
| A full memory starts a checkpoint, and an upload with slack waits up to 6 s for it | One node's uploads: 3.45 to 3.19 GB written, in single runs. At full size the plan was wider, and 20 uploads of each node overflowed, 3.9 GB in all, while the previous wave awaited its checkpoint. |
| Masks are removed in whole blocks, and at most four threads decode | See below |

### The publication waited for the GIL

At full size the step `decode` took 5.1 to 5.9 s at a load of 90, for 7 core-seconds of work. I first blamed the load alone. But on busy cores each
acquisition of the GIL costs about 3 ms, in series, and there were 1,220 pieces and dozens of NumPy calls for each of 77 blocks.
3,500 masks on 20M values with their decoding, 32 threads, alternating, load 80:

| Mask bytes of a piece | Decoding threads | Seconds |
| --- | --- | --- |
| 256 MiB | 32 | 3.0 to 4.2 |
| 1 GiB | 32; 2 | 1.8 to 2.3; 1.7 to 3.2 |
| A whole block | 32 | 1.5 to 2.6 |
| A whole block | **4**; 2 | **1.2 to 1.5**; 0.9 to 2.1 |

Larger pieces balance worse, by up to one piece, so a small vector still gets two for each core. This was not timed on an idle machine.

## Result

`alliance.toml` at 353f6671, which precedes the last two changes; one run, with `perf` recording, at a load of 75 to 95. No live site was cut off.

| Version | Core-seconds | GB written | Round, s | Publish, s |
| --- | --- | --- | --- | --- |
| 2 | 295 | 21.1 | 405 | 7.9 |
| 3, leader killed | 293 | 18.6 | 405 | 9.6 |
| 4, leader killed | 289 | Not measured | 402 | 8.1 |

In version 2, cores and workers used 270 core-seconds. At the rate of a quiet 25 s, 78 of them were periodic, which leaves about 190. **The target of 125 is not met in that
run**, and the 180 of the start were not measured again under this load. Of the 270, the Python interpreter had 111, TLS with its copies and sockets about 70,
reads and writes of files and buffers about 30, and masks and additions 9. The Python profile is flat, and includes the messages of every phase and the verification by idle sites.

## Tried or considered, and not kept

| Option | Result |
| --- | --- |
| Serving from verified memory | Six downloads at 200 Mbps, alternating: 0.66, 0.65 and 0.69 s for each GB from the file, against 0.58, 0.59 and 0.58 from private memory. Either way one copy reads main memory. That is at most 3 core-seconds a round, before the cost of sharing the memory. |
| Larger TLS records | TLS 1.3 allows no more than the 16 KiB in use. The wheel's OpenSSL binding has no read-ahead, so each record costs two reads. |
| A native loop for `SSL_read` | Not built. Python is about 0.2 of an upload's 0.9 s for each GB, and the loop over the records is a part of that. |
| Fewer checkpoints | Not built. By calculation, one costs as much as three uploads that overflow to files while they wait for it. |
| Fewer mirrors | About 3 of the 4 GB are the narrow uploads, for which the round waits. |
| `RWF_DONTCACHE` or `O_DIRECT` for mirrors | Not built. A failover would read 1 GB from the disk. |
| A native kernel for decoding | 20M values take 0.4 core-seconds. It would remove the remaining waits for the GIL. Not built. |

## Staging limits in 0.4.0

Until its checkpoint, an upload is **staged**. Most are staged in reused memory, of which a node takes at most an eighth
of its machine's or container's, and at most 4 GiB. Several jobs share up to a third, and at most 11 GiB. Slow uploads,
and those that do not fit, go to `data/staging`, where they also outlast a restart of the node.
