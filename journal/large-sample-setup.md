# The phases `keys` and `shares` at 6,000 sampled sites

**Problem.** In `scenarios/alliance-6000.toml` without its faults, `keys` took 37 to 55 s, against 5 to 7 s in 0.3.0.

**Result.** `keys` now takes 10 to 13 s. **The simulated round is not measurably shorter:** its 6,000 sites share 32 processors with the nodes, and their total CPU time is what limits it.

## The limit

A site that holds the roster needs one message, two durable writes, two key pairs and a signature: under 1 s with a round trip of 120 ms. The nodes' check of 6,000 answers is about 1 core-second (estimated).
A site without the roster first downloads about 1.6 MB for 24,000 sites. At 2 Mbps that takes 6.4 s, twice that beside the model, and a reset of the link restarts it.

## The profile

3a48a5dd with 3,000 of 12,000 sites, under `py-spy`, on 12 processors of a machine with a load of 50 to 80.

| Phase | Seconds | Core-seconds: sites; proxies; workers; leader's core | Largest items |
| --- | --- | --- | --- |
| `keys` | 51 | 279; 103; 168; 11 | The models' and rosters' downloads, TLS handshakes and heartbeats. The keys themselves do not show. |
| `shares` | 27 | 193; 24; 35; 6 | X25519 with the committee: 40% of the sites' time |
| `report` (second attempt) | 61 | 357; not noted; 93; not noted | `verify_own_shares`: 31% of the sites' time |
| `confirm` to the version | 15 | 47; 12; 18; 18 | The mask kernel: 81% of the leader's time |

Every sampled site requested the roster after the opening, while it downloaded the model. The median request took 7.8 s. The three last sites had each requested it twice.
The idle sites fetch it with the certificate of version 1, so 18,000 more rosters (29 GB) overlap the second round's `keys`. That this explains the slow warm round is inferred, and was not profiled.

**A wrong guess was work that is quadratic in the sample.** One real site, without a shared cache, pays this (thread CPU time, the best of five, on a loaded machine):

| ms | 600 of 2,400; committee of 255 | 6,000 of 24,000; committee of 647 |
| --- | --- | --- |
| Verify the roster; derive the run | 2; 0.5 | 16; 3 |
| `shares` | 49 | 87 to 118 |
| Pairwise seeds | 7 | 9 |
| The report, before | 24 | 49 |
| With a table of inverses and products by halving | 12 | 33 |
| And with one array for all answers | 10 | 27 |
| A member's check of all keys | 72 | 606 |

## The changes

1. Until version 1, `Status.prefetch_roster_digest` names a roster of 64 KiB or more. A site without a stored roster fetches it when it connects, before the model. It verifies it as before, and a failure leaves it to the run.
2. The report's field arithmetic, as in the table above. No check was removed.

One cold round. 77a4df36 and 3a48a5dd with both changes (and one change of blob transfers) alternated three times on 32 otherwise idle processors of a shared host.
The first run of 77a4df36 exceeded the time limit of 400 s and gave no figures; its processors waited 774 s for the host's. The five other versions were right, and cut off no site.

| Seconds | 77a4df36 | After |
| --- | --- | --- |
| `keys` | 47.4, 40.9 | **10.2, 12.4, 12.5** |
| Sites' keys: 50%; 90%; 99% (first listed run) | 12.7; 17.1; 24.2 | 4.1; 5.4; 6.8 |
| `shares` | 16.4, 16.0 | 40.9, 36.4, 27.3 |
| From the opening to the last trainer's end | 79.0, 78.8 | 78.1, 77.7, 71.1 |
| To the last report | 83.5, 78.8 | 84.3, 80.5, 71.1 |
| `upload` | 77.9, 79.8 | 79.5, 76.9, 68.9 |
| Publication | 9.6, 8.7 | 7.6, 9.1, 8.6 |
| Round (the links' limit is 57) | 175, 172 | 177, 171, 153 |
| Coordinator core-seconds | 919, 925 | 908, 882, 791 |
| A site's core-seconds | 0.43, 0.45 | 0.48, 0.47, 0.43 |
| From the simulator's start to the opening | 58, 56 | **91, 112, 95** |

`shares` grew because it now runs beside the models' downloads, which `keys` used to cover. The start grew because all 24,000 sites connect at once and fetch the roster then, instead of in the first two rounds.
Real sites connect over hours. The second round was not measured at this size; with 100 of 1,400 sites, neither round's `keys` had a request for a roster.

## Not kept

| Option | Why not |
| --- | --- |
| X25519 from libsodium | 36 against 47 µs in one loaded measurement, and slower in `control-plane-scale.md`. It would save a real site at most 7 ms. |
| Compress the first roster | Not built. The keys are about half of it and incompressible, and it is no longer on the critical path. |
| Announce every roster | Not built. A small one costs little, and a later one is a delta. |

## What stands in the way

A round uses about 2,800 core-seconds for the sites, 580 for the simulator and 880 for the nodes: 133 s of 32 processors, of a round of 171 s. Only separate machines can show what the earlier `keys` gains real sites.
The reports end 0 to 6 s after the last trainer, so neither setup phase is on the critical path here.
The publication is 1 s of `confirm`, 3 to 4 s of `reveal`, 2 s of `vector_reveal` and 1.6 s after it. It is unchanged. Its two reveals are 7.8 million decryptions by simulated members, which real ones do in parallel.
