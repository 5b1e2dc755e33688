# Sites and coordinators on separate machines

## Problem

On loopback no packet is lost, no link fills, and unmasking stays on one host. The simulator's link
shaping had also never been compared with a real link.

`benchmarks/separate_machines/` runs the simulator's site processes and the production nodes on
different hosts. Each host records its own history; the histories are merged afterwards and pass
through the simulator's checker and oracle. Every version below passed. The machines were AMD EPYC
virtual machines behind a user-space tunnel. Plain TCP into one reached 390 to 530 MB/s, and both
directions appeared to share that rate. Several experiments shared the 20 site machines, which were
at most 43% busy.

## Unbounded transfers

600 sites of 20M parameters on three 8-core replicas move 84 GB, so the network allows about 55 s a
round. With 200 downloads at once on each replica, a tenth of its outgoing packets were dropped and
round trips took 100 to 200 ms. The upload queue admitted by idle cores, and half the cores were
idle. The experiment allowed each worker two downloads and four uploads; the two limits were not
measured separately. Both variants ran at the same time, on different machines.

| Variant | Round, s | Coordinator CPU, s | Leader step-downs without a fault | Relative error |
| --- | --- | --- | --- | --- |
| Unbounded (658593d) | 110, 102, 100 | 601, 568, 508 | 2 | 3e-5 to 5e-5 |
| Fixed limits | 103, 79, 79 | 424, 335, 348 | 0 | 2e-6 to 3e-6 |

The larger error suggests that congestion made some sites look slow, so that they sent fewer bits.
Fixed limits would let slow sites block fast ones, so the product counts a transfer by its rate.

## Abandoned reservations

With 6,000 sites, a node's disk allowed 77 staged uploads. Each site that vanished after its
reservation kept a full one until the end of the run, and five nodes held 47 to 59 of those. Ingest
fell from 35 to 4 uploads a second with idle links and cores. An idle partial file now reserves
nothing.

6,000 of 24,000 sites, 20M parameters, twelve 8-core nodes, the first attempt with its calibration,
one run each. The second column has both fixes and a longer store timeout; they were not measured
separately.

| | Before (658593d) | After (a78cda2) |
| --- | --- | --- |
| Round | 590 s, ended by the deadline | 291 s |
| Live sites cut off | 334 | 0 |
| Elections after the first | 4 | 0 |
| Fewest connected sites, of 24,000 | 2,333 | 23,400 (600 dropped on purpose) |
| Ingest | 985 MB/s | 2,710 MB/s |
| Coordinator CPU | 14,700 s | 5,200 s |

## What remains

- Publication at 6,000 sites takes 19 s: 7 s of unmasking, 1 s of replication, and 8 s in the reveal
  phase before the secrets are restored, which was not profiled.
- Publication at 600 sites spends 1.4 to 1.8 s on sending the model and its delta to a follower.
- A site that closes its connection late in an attempt is awaited for up to 15 s.
- The calibration run at 6,000 sites left out 190 sites that were still downloading, and the main
  run's relative error was 4e-5, so congestion probably still makes some sites look slow.
- Unmasking spreads, but gains little from many small nodes: 1.0 to 1.5 s on three 2-core nodes and
  0.6 to 0.8 s on twelve, with the leader the busiest.

## Shaping against real links

Two runs of five versions, with TCP segments limited to 1,460 bytes. The caps were symmetric, so a
5/5 Mbit/s class stands in for 20/5. From version 3 on, the interval was 44.8 to 45.2 s on real links
and 42.3 to 42.4 s in the simulator, with the same widths and no cut-off. The first attempt differs:
both cut off the three 2 Mbit/s sites, but on real links it took 30 s instead of 42 to 43 s, the
5 Mbit/s sites sent 28 bits instead of 32, and the next version followed after 52 s instead of 42 to 43 s.
