# Measurements of earlier commits

`docs/performance.md` has the current figures. These tables preceded them, and [the last section](#the-tables-of-030-and-early-040) describes machines A and B.

## Slow links

`secagg simulate scenarios/alliance.toml --report report.json`: 600 of 2,400 sites, 20M parameters,
a tenth of the sites at 2 Mbps, link resets, 15% dropouts and default settings, in real time. One run
at ee679f9, on the hardware of machine A while other work kept its load average between 30 and 170.
The goal is 410 s from version 3 on.

| Version | Fault | Live sites cut off | Since the previous version | Error, in M |
| --- | --- | --- | --- | --- |
| 1 | Cold start | 0 | 479 s since opening | 9.0e-5 |
| 2 | | 0 | 439 s | 8.7e-5 |
| 3 | Leader killed at 97% of the upload | 32 | 463 s | 8.4e-5 |
| 4 | Leader killed during reveal | 0 | 382 s | 8.3e-5 |

Version 3 misses the goal. Its keys and shares phases took 34 s each, against 1 to 6 s in the others, at a load
average near 160. The run has not been repeated on an idle machine.

| Version 4 | Result | Target |
| --- | --- | --- |
| A 2 Mbps site's upload, with shares, probes and bytes sent twice | 24.8 bits a parameter | |
| Delta | 12.7 bits a parameter | |
| Bytes into the replicas; out of them; of those, to sites | 51.6; 33.5; 27.9 GB | 56; 35; 25 (missed) |
| Coordinator CPU | 559 core-seconds | 230, missed |
| Coordinator CPU between rounds (`python -m benchmarks.idle_cost`) | 0.28 cores | 0.2, missed |

`scenarios/alliance-degraded.toml` has slower, varying links and degrades a replica. One run at 478917b, under the same load. Versions 3 and 4 miss the goal of 490 s.

| Version | Fault | Live sites cut off | Round | Error, in M |
| --- | --- | --- | --- | --- |
| 1 | Cold start | 0 | 566 s | 9.0e-5 |
| 2 | Leader throttled to 10 Mbps for 400 s | 0 | 513 s | 8.2e-5 |
| 3 | Leader killed at 97% of the upload | 0 | 533 s | 8.2e-5 |
| 4 | A follower's fsync takes 2 s | 0 | 511 s | 8.1e-5 |

`python benchmarks/slow_links.py scenarios/alliance-small.toml --output results` varies the links and the updates of a
copy with 40 sites a round, and bytes and times divided by 10.

## Scale on one machine

`python benchmarks/run_scenarios.py benchmarks/scenarios/NAME.toml`; the second version of a run.

`large-model` has 60 sites and 200M parameters (0.75 GiB). Machine A, three alternating runs; the median, then the worst:

| Commit | Round, s | Publish, s | Coordinator CPU, s | Memory, GiB | Of which anonymous | Disk, GiB |
| --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 71, 72 | 7.9, 18.5 | 302, 313 | 57, 60 | | 50, 55 |
| 097f753 | 50, 90 | 11.7, 12.8 | 216, 301 | 16, 17 | 3.3, 3.3 | 48, 55 |

The publish phase itself takes 6.1, 7.6 s (`baseline` 6.7, 7.9). Most of the remainder passes between the last upload and the close of
the upload phase, and varies between runs by up to 10 s. In the 90 s round's run, the host kept the processors waiting for 7% of the time.

The memory that is not anonymous is mapped files, which the kernel can reclaim. A node holds about one copy of the model,
and the leader three while it publishes, whatever the sample size.

The others have 2M parameters and sample a quarter of the sites. In `scale-6000-restart`, all replicas are killed halfway through
the upload of its only version, which also calibrates, and 24,000 sites reconnect. Machine A, three alternating runs; the median, then the worst:

| Name | Commit | Round, s | Publish, s | Coordinator CPU, s | Memory, GiB | Disk, GiB |
| --- | --- | --- | --- | --- | --- | --- |
| `scale-600` | a3fef68 | 6.5, 7.2 | 0.63, 0.65 | 31.4, 34.0 | 2.6, 2.7 | 3.8, 4.0 |
| `scale-6000` | a3fef68 | 127, 130 | 6.0, 6.0 | 459, 526 | 9.2, 9.7 | 21, 21 |
| `scale-6000-restart` | 221ffdd | 160, 169 | 5.6, 5.7 | 701, 771 | 8.4, 8.4 | 16, 16 |
| `scale-600`, on a contended host | `baseline` | 26, 26 | 0.73, 0.74 | 74, 82 | 5.9, 5.9 | 2.2, 2.2 |
| | 245064d | 13, 14 | 1.0, 1.3 | 52, 59 | 2.6, 2.6 | 3.9, 3.9 |

- No live site was cut off.
- `baseline` completed none of its six runs with 6,000 sites within `--timeout` 620, or 660 with the restart; the current
  code needs 240 to 410 s. One of them published both versions, in 137 s each after a failed attempt. Two aborted after the restart.
- Ten times the sample costs 14.6 times the CPU, against a target of 15; the three pairs gave 14.6, 17.4 and 13.5. The committee and the
  mask degree grow with the sample, so shares cost 25 times as much and unmasking 16 times. Heartbeats cost the number of
  sites times the length of the round.
- Machine B's OpenSSL configuration prefers the P-384 key exchange, with which a handshake costs a worker 2 ms. Machine A has the same image.

## Separate machines

Measured at 059bab3 unless marked, on AMD EPYC family 26 virtual machines whose speed varies by up to a
factor of 2. Plain TCP into one host reaches 290 to 600 MB/s (`link_rate.py`), and its tunnel uses that
host's cores. Sites run on 20 other 8-core hosts, which up to three runs shared and which were at most
41% busy during an upload phase. 10% of each sample drops out before its upload. Each row is one run,
its first version includes calibration, and every version was checked against the oracle.

```sh
cd benchmarks/separate_machines
python provision.py alliance.toml federation.tgz HOST1:7300 HOST2:7300 HOST3:7300  # copy it to every host
python machine.py alliance.toml federation.tgz output --nodes replica-1 --control 3  # on HOST1
python machine.py alliance.toml federation.tgz output --nodes replica-2              # likewise replica-3
python machine.py alliance.toml federation.tgz output --sites 0 20                   # site hosts 0 to 19
python report.py alliance.toml outputs/*
```

| Sample, 20M parameters | Nodes | Versions | Round | Publish | Coordinator CPU | Memory, all nodes | Cut off |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 600 (`alliance.toml`) | 3 x 8 cores | 3 | 73 to 80 s | 1.4 to 3.1 s | 300 to 350 s | 5.9 GiB | 0 |
| 6,000 (`scale.toml`, `versions = 1`) | 12 x 8 cores | 1 | 279 s | 7.8 s | 5,100 s | 44 GiB | 0 |

The network limits both: no node's cores were more than 48% busy during the upload phase. That phase
ends with 5 to 13 s of waiting for the last site that dropped out. At 6,000 sites, calibration and the
model's download take 80 s, and the upload phase 178 s.

Ingest with 600 sites of 5M parameters (`ingest.toml`), three versions each, with no site cut off:

| 2-core nodes | Median ingest | Worst | Median against linear | Round | Publish |
| --- | --- | --- | --- | --- | --- |
| 3 | 264 MB/s | 263 MB/s | | 60 to 69 s | 2.5 to 2.9 s |
| 6 | 564 MB/s | 522 MB/s | 107% | 32 to 41 s | 2.0 to 3.9 s |
| 12 | 913 MB/s | 894 MB/s | 86% | 21 to 26 s | 3.8 to 5.1 s |

Ingest is the survivors' bytes over the time from the upload request to the last upload. The nodes
also serve downloads in that time. The replicas' cores were 66 to 84% busy, tunnel included, and the
aggregators' 33 to 72%. With 12 nodes, the last tenth of the uploads takes 21 to 39% of that time.

Killing one of nine aggregators mid-upload (`--kill-in-attempt 3`) lost no site; that round took
27.4 s, and the one before it 27.2 s.*

Links capped to 2 Mbit/s with a 120 ms round trip and 5 Mbit/s with 60 ms, against the simulator's
shaping (`capped-links.toml`: 12 sites, 2M parameters, `round_seconds=60`, two runs):*

| | Real links | `secagg simulate` |
| --- | --- | --- |
| Interval of versions 3 to 5 | 44.8 to 45.2 s | 42.3 to 42.4 s |
| Upload bits a parameter in those, at 5 and 2 Mbit/s | 32, 26 | 32, 26 |
| Cut off | the 2 Mbit/s sites, in version 1 only | the same |

\* Measured at 6f15218 or 658593d, which do not bound concurrent transfers.

### The alliance's links on 2-core replicas

`alliance-links.toml` runs 2,400 site processes, each behind a kernel-shaped link (`machine.py --shape`, as root; `--device` names
the interface). One run at 478917b on 14 hosts, with BBR. The tunnel and the hypervisor took about half of the three replicas' two cores.

| Attempt | Result |
| --- | --- |
| 1 | Every live site counted, in 674 s with calibration; 10 s to publish |
| 2 | The first downloads saturated the replicas. One was judged degraded, and 140 live sites were dropped. The run was stopped. |

Replicas of this size do not sustain this job.

## The main job with release 0.3.0

`secagg simulate scenarios/alliance.toml --report report.json`, in real time. `alliance-degraded.toml` has slower, varying links and degrades a replica.
One run of each on 14 of 32 processors. Tests shared those 14 during the last version of the first run and most of the second, which inflates the times.
All versions matched the oracle, and no attempt aborted. `benchmarks/results/contended-host/alliance.jsonl` has the reports.

| Scenario | Version | Fault | Round, s | Interval, s | Publish, s | Live sites cut off | Error, in M |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `alliance.toml`, 89651ac | 1 | Cold start | 456 | | 3.1 | 0 | 9.2e-5 |
| | 2 | | 458 | 458 | 3.2 | 0 | 9.1e-5 |
| | 3 | Leader killed at 97% of the upload | 457 | 457 | 3.6 | 0 | 9.0e-5 |
| | 4 | Leader killed during reveal | 472 | 472 | 12.7 | 0 | 8.9e-5 |
| `alliance-degraded.toml`, 1a12f19 | 1 | Cold start | 594 | | 3.6 | 0 | 9.4e-5 |
| | 2 | Leader throttled to 10 Mbps for 400 s | 585 | 584 | 3.6 | 2 | 8.8e-5 |
| | 3 | Leader killed at 97% of the upload | 597 | 597 | 30.5 | 5 | 8.9e-5 |
| | 4 | A follower's fsync takes 2 s | 591 | 593 | 12.9 | 5 | 9.1e-5 |

They miss the targets of 410 and 490 s. Every site that was cut off had a varying link with a mean of 1.5 Mbps.
The simulation needs those processors: with 8 on a saturated machine, `alliance.toml` at c3cd892 took 521 to 638 s a round, and cut off 37 and 32 live sites in two of them.

### With the uploads of 0.2.0

`alliance.toml` had one run at cd0b6e7 on 16 processors of machine A, while the fault
matrix kept its load average near 100. That load inflates the CPU and publish times. No live site was cut off.

| Version | Fault | Round, s | Publish, s | Coordinator CPU, s | Error, in M |
| --- | --- | --- | --- | --- | --- |
| 1 | Cold start | 468 | 7.8 | 615 | 8.9e-5 |
| 2 | | 396 | 11.8 | 403 | 8.4e-5 |
| 3 | Leader killed at 97% of the upload | 405 | 29.1 | 430 | 8.3e-5 |
| 4 | Leader killed during reveal | 400 | 9.6 | 415 | 9.0e-5 |

| Measure | Result | Floor | Target |
| --- | --- | --- | --- |
| Worst interval of versions 3 and 4 | 406 s | 380 s | 410 s |
| Coordinator CPU, versions 2 to 4 | 403 to 430 core-seconds | 110 | 230, missed |
| Bytes into the replicas, version 4 | 54.3 GB | 46 | 56 |
| Bytes out of them, version 4, in which 42% of the sites fetch a whole model | 38.2 GB | 22 | 35, missed |
| Coordinator CPU between rounds (`python -m benchmarks.idle_cost`, two runs under load) | 0.28 and 0.31 cores | | 0.2, missed |

`alliance-degraded.toml` had one run at 7d9e339 on 32 shared processors, at a load average of 60 to 100.
It misses the target of 490 s. The rounds reach the upload deadline, and the sites that were cut off all had varying links.

| Version | Fault | Live sites cut off | Round, s | Error, in M |
| --- | --- | --- | --- | --- |
| 1 | Cold start | 0 | 577 | 9.3e-5 |
| 2 | Leader throttled to 10 Mbps for 400 s | 1 | 588 | 8.8e-5 |
| 3 | Leader killed at 97% of the upload | 0 | 588 | 9.0e-5 |
| 4 | A follower's fsync takes 2 s | 4 | 589 | 9.0e-5 |

### Cost against 0.2.0

A round of the main job takes about 60 s longer than in the tables of 0.2.0 above, and the replicas move about the same bytes. Those are single runs under different loads.

`secagg simulate scenarios/alliance-unshaped.toml` on 32 idle processors of a shared host, in three alternating runs; the median, then the range.
The host withheld CPU during the first run of 0.2.0. These links are not slow, so the additional bits on slow links do not show.

| Measure | 0.2.0 | c9298d7 | Change |
| --- | --- | --- | --- |
| Three versions with setup, s | 152 (151 to 172) | 182 (177 to 191) | +20% |
| Version 2, s | 45.9 (44.1 to 50.4) | 50.2 (49.7 to 51.0) | +9% |
| CPU of all processes, core-seconds | 3,333 (3,318 to 3,610) | 4,080 (4,078 to 4,109) | +22% |
| Coordinator CPU in version 2, core-seconds | 249 (241 to 279) | 281 (279 to 282) | +13% |
| Bytes from sites in version 2, GB | 43.4 | 43.5 | +0.4% |

### Cost against 0.1.0

`alliance.toml` with its parameters and times divided by 8. Machine A, idle, three alternating runs of 0.1.0 and cd0b6e7; the median, then the worst.
The CPU time does not scale to the full size, because keys, shares and heartbeats cost the same.

| Version | Interval, s: 0.1.0 | cd0b6e7 | Coordinator CPU, s: 0.1.0 | cd0b6e7 | Publish, s: 0.1.0 | cd0b6e7 |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 70.2, 71.4 | 52.3, 52.5 | 174, 189 | 127, 134 | 0.88, 1.45 | 1.20, 1.27 |
| 3, leader killed in the upload | 62.3, 66.5 | 54.1, 54.2 | 188, 236 | 140, 141 | 0.91, 1.36 | 1.26, 1.34 |
| 4, leader killed in reveal | 62.0, 63.5 | 52.1, 53.0 | 159, 190 | 124, 124 | 1.87, 2.37 | 1.90, 2.04 |

In version 1, 0.1.0 cut off 51 to 70 live sites, and cd0b6e7 none.

## The tables of 0.3.0 and early 0.4.0

| Machine | Hardware |
| --- | --- |
| A | 32 virtual processors, AMD EPYC family 25 (VAES, no AVX-512), 125 GiB; its host has other tenants |
| B | 32 virtual processors, AMD EPYC family 26 (VAES, AVX-512), 125 GiB, shared with other work |
| Separate machines | AMD EPYC family 26 virtual machines, whose speed varies by up to a factor of 2. Plain TCP into one reaches 290 to 600 MB/s (`link_rate.py`), through a tunnel that uses its cores. |

CPU and memory are summed over all coordinator processes and etcd. A page that several processes map counts once for each.

The main job samples 600 of 2,400 sites for a model of 20M parameters, with default settings. A tenth of the sites have 2 Mbps,
links reset, and 15% of each sample drops out.
The simulator's table and the regions measure this release. The other tables name earlier commits,
whose uploads were larger and whose first version included a calibration run. At 2 Mbps, each bit of a parameter takes 10 s.

### The main job on separate machines

`alliance-links.toml` runs 2,400 site processes on twelve 8-core hosts, each site behind a kernel-shaped link (`machine.py --shape`, as root;
`--device` names the interface). The network adds the round trips. TCP uses BBR, and the hosts' OpenSSL policy selects P-384.
`--kill-in-attempt 3 --kill-only-leader` kills the leader at half of the uploads for 120 s, and `--kill-in-reveal 3` kills it during reveal.

Each column is one run, with every version checked against the oracle. Unless marked, cells are version 2, which has no fault.
Most of its sites hold no earlier version, so downloads still fall in later rounds.

| Replicas | 3 x 2 cores | 3 x 8 cores | 3 x 8 cores | Target |
| --- | --- | --- | --- | --- |
| Sample | 600 | 600 | 1,800 | |
| Live sites cut off, in all versions | 0 | 0 | 0 | 0 |
| Version 1, with calibration | 523 s | 461 s | 635 s | |
| Round | 414 s | 417 s | 488 s | |
| Version 3, with the leader killed | 420 s, mid-upload | 395 s, in reveal | | |
| Coordinator CPU, core-seconds | 650 | 632 | 1,488 | 230, missed |
| Bytes into the replicas, with headers and peers | 61 GB | 55 GB | 170 GB | 56 |
| Bytes out of them; in version 3 | 55; 48 GB | 47; 40 GB | 101 GB | 35, missed |
| Last upload to readable version; in version 3 | 13.7; 10.8 s | 5.9; 10.7 s | 11.6 s | 3; 5 s, missed |
| Memory of all replicas | 3.4 GiB | 5.1 GiB | 9.1 GiB | |
| Peak disk use of a replica, in any version | 8 GB | 11 GB | 15 GB | |
| Source | 572eaaa with e1cb7b1 | 3728bf9 with e1cb7b1 | 44a664a with an early form of c80ff55 | |

The targets are for a sample of 600.

- **2 cores carry the round with little to spare.** They were 13 to 16% idle. The coordinator used 0.5 cores of each replica, and the tunnel and
  the hypervisor about 1.2. A leader failure in the first minutes of a round, when they are busiest, was not measured.
- **1,800 sites is the largest sample measured on 3 x 8 cores.** The links limit it: a replica moved at most 300 to 400 MB/s, with its cores a third busy.
  The downloads of version 2 cost two elections. That run predates the rule that lowers the budget when the link queues.
- By extrapolation, these links carry about 3,000 sites in a 600 s round. Above about 2,000, the slow uploads need more than the 24 GB of free disk that these hosts had.

```sh
cd benchmarks/separate_machines
python provision.py alliance-links.toml federation.tgz HOST1:7300 HOST2:7300 HOST3:7300  # copy it to every host
python machine.py alliance-links.toml federation.tgz output --nodes replica-1 --control 3  # on HOST1
python machine.py alliance-links.toml federation.tgz output --nodes replica-2              # likewise replica-3
python machine.py alliance-links.toml federation.tgz output --sites 0 12 --shape           # site hosts 0 to 11
python report.py alliance-links.toml outputs/*
```

### The main job in the simulator

`secagg simulate scenarios/alliance.toml --report report.json`, in real time, on machine B while other work kept its load average between 40 and 110.
That load inflates the CPU and publish times. Each cell has two runs: e4035de, which has measured sizes but no ledger, then 74d06f1.
All versions matched the oracle within 9.0e-5 M, no attempt aborted, and no live site was cut off. `benchmarks/results/contended-host/alliance.jsonl` has the reports.

| Version | Fault | Round, s | Interval, s | Publish, s | Coordinator CPU, s | GB from sites |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Cold start | 400.6; 392.9 | | 8.2; 7.2 | 395; 386 | 39.8; 39.8 |
| 2 | | 393.5; 394.0 | 394.0; 394.5 | 7.1; 4.2 | 372; 402 | 35.9; 37.0 |
| 3 | Leader killed at 97% of the upload | 396.2; 401.0 | 395.9; 400.8 | 4.3; 6.3 | 412; 420 | 42.1; 39.5 |
| 4 | Leader killed during reveal | 399.1; 398.3 | 399.1; 398.3 | 7.4; 6.3 | 369; 355 | 37.6; 36.2 |

The target for the worst interval is 400 s, which the second run misses by 0.8 s. The slowest site's download, training and upload alone take about 385 s,
and the two small sums take under 1 s. The targets of 215 core-seconds and 2 s to publish are missed. In the second run, a 2 Mbps site's upload had
20.2 to 20.4 bits for each parameter, and it sent 20.9 to 21.1 with its probes and the bytes that it repeated after resets.

`alliance-degraded.toml` has slower, varying links and degrades a replica. It was last run with 0.3.0, at 1a12f19: intervals of 584 to 597 s, with 2 to 5 live sites cut off.

#### Cost of the ledger

`benchmarks/publication_latency.py` times the commits and round trips from the last upload to a verified version, for four sites and two parameters.
These are medians of 40 versions, in three alternating runs on 32 processors of a host that withheld CPU time. One run of this release exceeded a 90 s limit before its second result.

| Replicas | 0.3.0, ms | This release, ms |
| --- | --- | --- |
| 1 | 221, 226, 242 | 257, 267, 272 |
| 3 | 447, 458, 534 | 478, 481 |

Such tiny rounds take about 30% longer than with 0.3.0, because an attempt has five more phases. A core reads its whole ledger when it starts,
which takes about 5 s and 50 MB for each year of 10-minute rounds (`benchmarks/ledger_start.py`).

#### Other updates and links

Machine A, one run each at or near 3d1cebe, on 12 processors that other runs shared. All have 20M parameters and run in real time. None cut off a live site unless stated.
The rows with a variant are `python benchmarks/slow_links.py scenarios/alliance.toml VARIANT --sites N --sample-size n --output DIRECTORY`.

| Input | Run | Result | Target |
| --- | --- | --- | --- |
| The forecaster's real updates | `scenarios/alliance-forecaster.toml`, full size | Versions 3 and 4 took 333 and 312 s. Training 600 sites saturated the processors; the floor is 237 s. | 280 s, missed |
| Slowest counted link on the 600 s cadence, with the uploads of 0.2.0 | `slowest-cadence`, 60 of 120 sites | 1.4 Mbps from version 1; 1.2 Mbps from version 2, in 552 to 573 s | 1.4 Mbps |
| Pareto record counts | `pareto`, 40 of 160 | 332 and 317 s | |
| Updates that jump 12-fold and 100-fold | `two-jumps`, 40 of 80 | 432 and 421 s, without an abort | |
| Training of 10 to 240 s | `long-training`, 50 of 50 | 533 and 460 s. 0.1.0 took 501 and 502 s, and cut off the slowest trainer in the first. | |

A jump within the headroom costs no attempt, whenever a site vanishes. `python -m benchmarks.jump_aborts` counts the aborts
with 60 slow sites on virtual time, while 15% of the sites vanish at uniformly random times.

Bytes to sites fall until most sites hold a recent version. Versions 12 to 24 of a scaled copy (`slow_links.py scenarios/alliance-small.toml steady`)
extrapolate to 23.2 GB a round, and 25.3 GB in the worst, against a target of 25.

#### Bits on a slow link

The plan gives a slow site 20 to 21 bits for each parameter, and a delta has about 12. encoding.md has other sizes of deltas.
In the deterministic simulation, a mean rate of 1.3 Mbps is counted in a 600 s round, and 1.2 Mbps is not.

### Unshaped links

`secagg simulate scenarios/alliance-unshaped.toml --report report.json`, with the simulated sites on the same cores; 60 of
them drop before their upload. Machine A, idle, three alternating runs of 0.1.0 and 7d5d8ea. Cells are version 2: the median, then the worst.

| Measure | 0.1.0 | 7d5d8ea | Roofline | Target |
| --- | --- | --- | --- | --- |
| Publish time, s | 2.09, 2.11 | 2.25, 2.48 | 0.7 | 2, missed |
| The same with the leader killed during reveal (version 3), s | 2.57, 3.43 | 3.13, 3.56 | 1.5 | 5 |
| Coordinator CPU, s | 209, 226 | 248, 278 | 110 | 150, missed |
| Coordinator memory, peak of a run, GiB | 4.7, 4.9 | 3.8, 3.9 | | 8 |
| Site CPU, s | 1.08, 1.10 | 1.20, 1.31 | 0.7 | 1.3 |
| Round, s | 39.5, 40.9 | 45.5, 46.0 | | |

**On these links a round is 15% slower than with 0.1.0.** Nodes copy and verify each byte that they serve or read back from disk, and
leave 8% of the CPU idle for heartbeats (`journal/round-cost.md`).

The rooflines assume 32 physical cores, but machine A's processors are hyperthreads. Removing the 6,400
masks alone takes it 1.2 s, at the calculated limit of its AES units. Encryption, sockets, masks, record
copies and additions take about 120 of the core-seconds (`journal/coordinator-cpu.md`).

### Replicas in three regions

Three replicas ran in network namespaces on one loaded machine, with round trips of 30, 80 and 150 ms, 300 Mbps, 0.1% loss and CUBIC.
The model had 20M parameters, and six sites trained at once. Publication is the sum of the leader's log line `seconds by step`.

| | Commit 319b20a: the model on one connection | Commit 206d827: the delta on up to 32 |
| --- | --- | --- |
| Publication | 49 to 52 s | 3.4 to 4.7 s; 7 to 9 s if only the 150 ms path remains, at 200 Mbps |
| Attempt | 97 to 209 s | 11 to 19 s |

Three idle replicas with 2,400 connected sites use 0.08 to 0.09 cores and exchange 0.9 GB a day. A whole 600 s round that samples 600 of them and has 1,000
parameters averages 0.11 cores (`python -m benchmarks.idle_cost`, on a loaded machine; the round ran once).

### Larger federations

`secagg simulate scenarios/alliance-6000.toml --report report.json`: 6,000 of 24,000 sites, 2M parameters, links from 2 Mbps to 1 Gbps,
14% dropouts and `round_seconds=300`. Machine A, idle, one run at 7d5d8ea. No live site was cut off, and the coordinator's memory peaked at 17.8 GiB.

| Version | Fault | Round, s | Publish, s | Coordinator, core-s | Simulated sites and links, core-s |
| --- | --- | --- | --- | --- | --- |
| 1 | Cold start | 260 | 14.1 | 1,635 | 5,095 |
| 2 | | 184 | 13.8 | 1,148 | 3,656 |
| 3 | Leader killed halfway through the upload | 201 | 14.4 | 1,282 | 3,981 |
| 4 | All replicas killed halfway | 203 | 13.7 | 1,305 | 4,002 |

- Version 2 misses the target of 150 s. Its CPU time alone fills the 32 processors for 150 s, and three quarters of that is the simulator's.
- Ten times the sample costs the coordinator 10.6 times the CPU, against a target of 12. The reference is one run of `benchmarks/scenarios/scale-600-shaped.toml`.
- Reading the 750 MB of share tables at the start of the reveal phase stalls a process for up to 0.4 s, measured apart from this run. A leader that stalls for 2.5 s can be replaced, which costs time but no site.

These were measured on unshaped links, before 0.1.0:

| Workload | Machines | Commit | Result |
| --- | --- | --- | --- |
| 60 sites, 200M parameters (`run_scenarios.py benchmarks/scenarios/large-model.toml`) | A; median and worst of three runs | 097f753 | Round 50, 90 s; publish 11.7, 12.8 s; 3.3 GiB of anonymous memory; 48, 55 GiB of disk |
| 6,000 sites, 20M parameters (`separate_machines/scale.toml`) | 12 nodes of 8 cores; one run | 059bab3 | First version in 279 s; publish 7.8 s; 5,100 core-seconds; 44 GiB |
| Ingest of 600 sites, 5M parameters (`separate_machines/ingest.toml`) | 3, 6 and 12 nodes of 2 cores; three versions each | 059bab3 | Medians of 264, 564 and 913 MB/s; the worst were 263, 522 and 894 |

A node holds about one copy of the model, and the leader three while it publishes, whatever the sample size.
Ingest is the survivors' bytes over the time from the upload request to the last upload.

### Against Flower 1.42 SecAgg+

```sh
python benchmarks/run_scenarios.py benchmarks/scenarios/peer-*.toml --cores 8 --no-shared-cache \
    --flower FLOWER_PYTHON DRIVER
```

`DRIVER` runs one round of Flower's unmodified workflow in-process, and is not part of this repository.
All systems run on the same 8 cores of machine A, three times in turn, with 10% dropped before upload.
Flower uses no network. Ours are versions 2 and 3 of each run, at 9fcb9f8, before 0.1.0; the first version also
calibrates, and takes 1.5 to 2.3 times as long. Cells are seconds: the median, then the worst.

| Workload | Measure | Flower | `baseline` | 9fcb9f8 | Flower / 9fcb9f8 | Target |
| --- | --- | --- | --- | --- | --- | --- |
| 100 x 1M, degree 40 | Round | 45.4, 47.4 | 16.8, 16.9 | 1.82, 1.98 | 25 | 20 |
| | Publish | 33.8, 36.0 | 0.29, 0.33 | 0.29, 0.32 | 117 | 100 |
| 600 x 100k, degree 108 (Flower: 44) | Round | 308, 317 | 30.9, 31.9 | 10.2, 12.4 | 30 | 20 |
| | Publish | 251, 269 | 1.48, 1.70 | 0.91, 1.16 | 276 | 200 |

- `baseline` is commit 3270509, the first that ran a whole round. `benchmarks/results/before-0.1.0/` has each run.
- Most of the gain over `baseline` is a shorter wait for killed sites. About 2 s of it at 600 sites comes
  from the simulator's own use of the cores.
- A simulated site that is killed sends a FIN. A real one with unread data sends a reset, and is then
  awaited for at least 6 s.
- Flower's server needs less memory here, 0.6 to 0.8 GiB against 1.2 to 1.4 GiB for three replicas, and
  its error is smaller, 2e-8 against 1e-7.

### One site

`python -m benchmarks.site_footprint --versions 7` at a2d820a: 20M float32 parameters, three sites and one replica, on machine A
at a load average of 104 to 165. CPU is the user and system time of one site's agent and trainer together, between two
versions. The trainer only adds a constant, into new arrays.

| Peak memory | CPU a round: medians of three runs | Worst round | Roofline | Target |
| --- | --- | --- | --- | --- |
| 433 MiB | 0.98, 1.01 and 1.23 s | 1.46 s | 0.7 s | 1.3 s |

A run of 50 rounds at b39931f peaked at 429 MiB in both round 2 and round 50.
With `--script --hang --versions 6`, where a call under `Site.run` never returns and the deltas are noisy, the peak is 490 MiB in the worst of three runs.

### Mask kernel

`python benchmarks/kernel.py`: GB of mask a second on one core of machine B, median and worst.

| Seeds | AVX-512 VAES | AVX2 VAES | AES-NI | `cryptography` and NumPy |
| --- | --- | --- | --- | --- |
| 109 (a site), 262,144 words | 37.9, 30.7 | 20.5, 17.6 | 10.4, 9.3 | 5.4, 4.3 |
| 6,400 (unmasking), 65,536 words | 39.6, 33.4 | 21.1, 16.0 | 10.6, 8.8 | 5.3, 3.8 |

### Operator commands

`python benchmarks/operator_commands.py` fabricates a signed history and times each command against
three replicas on 8 cores of machine B, at 9fcb9f8. Cells are seconds: the median of three runs,
then the worst. Command times include the interpreter's start.

| Operation | 40 sites, 10 versions, 1,000 parameters | 24,000 sites, 50,000 versions, 1,000 parameters | 40 sites, 20 versions, 20M parameters |
| --- | --- | --- | --- |
| `secagg --version` | 0.2, 0.3 | 0.3, 0.3 | 0.3, 0.3 |
| `init` | 0.9, 1.0 | 15, 26 | 1.0, 2.1 |
| Start, until a leader answers and all replicas serve | 2.3, 2.6 | 3.6, 3.6 | 2.3, 2.6 |
| `status --json` | 1.1, 1.3 | 1.1, 1.1 | 1.3, 1.4 |
| `model list` | 1.0, 1.1 | 4.3, 4.5 | 1.1, 1.1 |
| `model list --json`, with every survivor | 1.0, 1.2 | 27, 30 | 1.0, 1.2 |
| `model get` | 1.1, 1.1 | 1.2, 1.5 | 1.2, 1.4 |
| `model get --version 1` | 1.0, 1.1 | 4.9, 5.9 | 1.4, 1.4 |
| Catch-up of a replica with an empty disk | 2.2, 2.5 | 108, 153 | 7.9, 8.3 |
| A site's 109 masks, C kernel | 0.1, 0.2 | 0.2, 0.2 | 0.6, 0.8 |
| The same with `SECAGG_KERNEL=library` | 0.2, 0.2 | 0.2, 0.2 | 2.5, 2.9 |

With 50,000 versions, the replicas check their files in the background for up to 40 s after a start.
`model list --start N` reads only the versions from N on.

The case `large-model` also measures the stored form, with 28 versions of 20M parameters
and 12.5-bit deltas. These figures are from 32 cores at a load average near 80.

| | Median, worst |
| --- | --- |
| Stored for each version, on each replica | 34.6 MiB |
| `model get` of a version that needs 1 delta | 1.7, 1.9 s |
| `model get` of a version that needs 15, the most | 6.3, 7.7 s |

## The main job at e0a76cee

`secagg simulate scenarios/alliance.toml` at e0a76cee counted every live site, and no attempt aborted. The load average fell from about 75 in versions 1 and 2 to 25 afterward.

| | Version 1, a cold start | Version 2 | Version 3, leader killed in the upload | Version 4, leader killed in the reveal | Target |
| --- | --- | --- | --- | --- | --- |
| Seconds since the previous version | 404, from its opening | 392 | 390 | 395 | 400 |
| Seconds from the last upload to the version | 3.4 | 2.5 | 1.7 | 3.8 | 2; 4 with a kill |
| Core-seconds | 247 | 256 | 256 | 260 | 215, missed |
| GB from sites; written to files | 38.5; 15.0 | 36.9; 16.0 | 38.7; 18.7 | 36.2; 19.3 | 38; 20 |
| Peak Gbps over 10 s, from sites; to sites | 2.4; 0.6 | 2.2; 5.0 | 2.5; 4.3 | 2.2; 2.1 | 2.5 |

## The fault matrix and the soak on 0.3.0

Each ran once with seed 1 on release 0.3.0, on an AMD EPYC with 32 shared processors and a load average near 100.

| Run | Result |
| --- | --- |
| Fault matrix at 29c8a90, `--jobs 7` on 15 cores, 47 minutes | **623 of 626 cases passed.** In the other three, the total sample count fell about sixfold, which cost one attempt, which no longer happens. The checker reported no violation. |
| Soak at c9298d7, on 4 cores, 32 minutes | Passed: 1,000 versions in 1,000 attempts, with 211 faults. Python's memory by quarter was 249.8, 253.2, 257.2 and 257.8 MiB, and the open files 201, 209, 202 and 202. |

`benchmarks.site_bugs` at 9e070b3, with `--seed 20270108`: 88 bugs and 88 restarts caused no abort and no violation.

## Earlier builds of 0.4.0

### The main job

`secagg simulate scenarios/alliance.toml` at 1c43a66d counted every live site, and no attempt aborted. Other work saturated the machine, at a load average of 50 to 160, which lengthens the publications and raises the CPU time.

| | Version 1, a cold start | Version 2 | Version 3, leader killed in the upload | Version 4, leader killed in the reveal | Target |
| --- | --- | --- | --- | --- | --- |
| Seconds since the previous version | 399, from its opening | 397 | 407 | 396 | 400 |
| Seconds from the last upload to the version | 9.6 | 4.4 | 3.3 | 5.2 | 2; 4 with a kill; missed |
| Core-seconds | 271 | 270 | 279 | 246 | 215, missed |
| GB from sites; written to files | 38.6; 14.8 | 38.4; 17.4 | 38.1; 18.2 | 37.5; not measured | 38; 20 |
| Peak Gbps over 10 s, from sites; to sites | 2.5; 2.0 | 2.4; 3.7 | 2.3; 3.5 | 2.3; 1.8 | 2.5 |

The slowest site's download, training and upload alone take about 385 s. It moves 12 bits a parameter down and 21 up, and each bit takes it 10 s.
Downloads miss their target while most sampled sites have never trained. Versions 1 to 3 also send those sites the model for the next round. The calculated minimum of CPU time is 108 core-seconds, and the three replicas used up to 17 GB of memory, most of it for uploads.

With 2,400 connected sites, three idle replicas use 0.08 to 0.09 cores and exchange 0.9 GB a day (`python -m benchmarks.idle_cost`).

### Against 0.3.0

`scenarios/alliance-unshaped.toml` removes the links' limits and the training time. It ran for two versions with 5% dropouts, and the leader was killed in the second reveal.
The releases alternated three times on an otherwise idle machine. Cells give the median and the worst run.

| | 0.3.0 | ea29d422 |
| --- | --- | --- |
| Seconds of the second round | 45.8, 48.2 | 45.0, 45.1 |
| Its core-seconds | 264, 281 | 185, 197 |
| Seconds from the last upload to the version | 1.76, 1.95 | 1.63, 1.73 |
| The same with the leader killed | 2.47, 3.01 | 2.22, 2.44 |
| GB of memory | 4.2, 4.4 | 15.7, 15.9 |

Rounds of a tiny model take about 30% longer than with 0.3.0, because an attempt has five more phases, and the ledger adds 20 to 40 ms to a publication (`benchmarks/publication_latency.py`).

### Sums and evaluations

`python -m benchmarks.task_latency` times the whole command five times, with 12 sites and three replicas. These figures are of 71d4dd97, at a load average of 110 to 130.

| Median and worst seconds | 10 values | 100,000 values |
| --- | --- | --- |
| `sum` | 3.0, 3.4 | 6.1, 6.2 |
| `evaluate`, two small models | 2.7, 3.0 | 6.8, 7.5 |
| `evaluate`, two models of 20M parameters | 10.9, 14.7 | |
