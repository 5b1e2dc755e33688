# Measurements of earlier commits

`docs/performance.md` has the current figures and describes machines A and B. These tables preceded them.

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
