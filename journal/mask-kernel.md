# Mask kernel

## Problem

A site expands about 109 AES-128-CTR keystreams over its whole update, and the coordinator expands
thousands to remove masks. With `cryptography` and NumPy, one core expands and adds 5.6 to 6.1 GB/s:
the keystream is written to a buffer and read again, and each seed costs 6 µs of set-up.

All figures are for one core of an AMD EPYC (Zen 5) virtual machine, GCC 12. The machine was
shared: the same binary ranged from 24 to 48 GB/s, so options were timed alternately and only
figures within one comparison are comparable.

## Roofline

The core issues two 512-bit AES rounds per cycle. A loop of only `VAESENC` reached 6.0 per ns (95th
percentile; median 5.4), at a clock of about 3.0 GHz measured with a chain of multiplications.

| Rounds per block | Limit at 6.0 instructions per ns |
| --- | --- |
| 10 (plain AES-128) | 38 GB/s |
| 8.28 (rounds 1 and 2 cached, 32 KiB tiles) | 46 GB/s |

In 400 runs alternating with that loop, the kernel reached 41 GB/s (95th percentile; median 33).
Per pair of runs it was at a median of 82% of the limit (5th to 95th percentile: 66% to 96%).
The limit depends on the clock, which was not recorded in the fastest runs below.

## Options for masks

262,144 words, 109 seeds, AVX-512; medians of nine alternating runs, in four series, in GB/s.
Each row changes one thing in the chosen design.

| Option | Series 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| **Chosen:** cached rounds, 32 KiB tile, 8 vectors in flight | 45.5 | 39.5 | 24.8 | 35.2 |
| All 10 rounds per block | 38.4 | 33.6 | 21.5 | 28.3 |
| 16 KiB tile | 45.0 | 38.0 | 24.0 | 35.7 |
| 64 KiB tile | 48.0 | 41.2 | 25.8 | 38.9 |
| 16 vectors in flight | 48.3 | 41.8 | 25.7 | 37.9 |

- Caching rounds 1 and 2 gains 15% to 24%. `keystream_template.h` has the derivation. The output is
  still the standard keystream.
- The assumption that a tile must fit in L1 was wrong on this CPU: 64 KiB gains 4% to 10%. It was
  not taken, because the tile is on the calling thread's stack and the gain relies on L2 bandwidth
  that was measured on one CPU only.
- 16 vectors in flight gain 4% to 8% but exceed the 16 registers of the other two variants, which
  share the loop.

Keystreams are summed in an aligned buffer that is then added to the caller's array. The AES loop
therefore has no edge cases. The extra pass is why a single seed runs at under half the rate.

## Options for the checksum

| Option | ns per value |
| --- | --- |
| Sum the high and low halves of each 128-bit product separately | 1.98 (1.22 to 2.15), separate run |
| Sum 8 signed products, then reduce | 1.35 (0.85 on the idle machine) |
| **Chosen:** the same, unrolled | 1.36 |
| AVX2, four 32-bit products per value | 1.57 |

The last three rows are medians of 100 alternating runs on a loaded machine. Unrolling and AVX2 were
expected to help and did not. Going by the single-seed mask rate, about half of the time is
keystream generation through the tile buffer. Fusing the two was not tried: there is one checksum
per update, against 109 masks.

## Options for packing

At width 21, a generic bit accumulator packed a word in 1.8 ns, and a loop specialized for each
width at compile time in 0.27 ns (separate runs; the first was in a slower period). Unpacking uses
one AVX2 permutation loop for all widths, and width 32 is a plain vector addition.

## Result

`python benchmarks/kernel.py`, with other load on the machine: median (range) of five runs.

| Case | vaes512 | vaes256 | aesni | library |
| --- | --- | --- | --- | --- |
| add_masks, 65536 words, 109 seeds (GB/s) | 37.3 (17.7-38) | 19.6 (11.6-20.2) | 10 (9.45-10.3) | 4.34 (4.29-4.67) |
| add_masks, 262144 words, 109 seeds (GB/s) | 31.4 (26.3-37.3) | 16.6 (14.2-19.9) | 8.06 (6.98-9.89) | 3.86 (3.47-4.86) |
| add_masks, 65536 words, 6400 seeds (GB/s) | 25.4 (21.4-37.4) | 14.1 (12.2-20) | 7.11 (6.78-10) | 3.37 (2.79-3.96) |
| add_masks, 262144 words, 1 seeds (GB/s) | 11.8 (11.3-18.3) | 8.93 (8.67-10.3) | 5.95 (5.47-6.47) | 4.37 (3.93-5.67) |
| add_masks, 16 words, 6400 seeds (us/seed) | 0.0847 (0.0838-0.0879) | 0.0982 (0.0939-0.101) | 0.154 (0.147-0.156) | 11.3 (10.8-11.4) |
| compute_checksum, 262144 values (ns/value) | 1.5 (1.21-1.52) | 1.69 (1.08-1.72) | 2.14 (1.64-2.19) | 14.3 (13.7-14.4) |
| pack_words, 262144 words, width 21 (ns/word) | 0.525 (0.286-0.55) | 0.523 (0.391-0.526) | 0.524 (0.514-0.546) | 5.38 (3.17-7.1) |
| add_packed, 262144 words, width 21 (packed GB/s) | 13.9 (13.5-16.6) | 14.1 (13.7-14.3) | 14.2 (13.9-21.6) | 0.663 (0.645-1.21) |
| add_packed, 262144 words, width 32 (packed GB/s) | 31.9 (31-37.9) | 36 (30.9-38.1) | 33.1 (31.1-37.6) | 10.7 (10.6-15.2) |
| add_packed, 33554432 words, width 32 (packed GB/s) | 10 (9.46-10.2) | 9.57 (9.2-10.2) | 9.98 (8.89-10.6) | 4.44 (4.27-4.67) |

## Verification

Each variant is compared bit for bit with the library backend, with counter blocks encrypted in ECB
mode, and with published vectors. The tests pass under AddressSanitizer and UBSan. They failed for
each of three injected faults: a wrong page counter, a wrong packing shift and an overflowing
checksum run.
