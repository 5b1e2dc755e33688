# PROM-21: Short rounds or a busy CPU cost live sites or an attempt

- **Found by:** Runs of `benchmarks/fault_matrix.py`, and a review of their results, run by a model.
- **Symptom:** On a loaded machine, 616 of 626 cases passed; the failures passed on an idle one. The matrix has never
  passed whole. Separately, a node whose CPU another program fills admitted only 14 MB/s for each worker.

## The busy CPU

- **Cause:** The transfer budget rose only while cores were idle, although the scheduler gives the node a share of busy ones.
- **Fix:** While its CPU probe is timely, a node counts the unused part of a third of its cores as available. A node that uses over a quarter
  of busy cores, or whose probe is late, lowers its budget as before, which is what prevents the elections in `overload.md`.
- **Measured:** One replica, 40 sites and 4M parameters, at a load average of 100 on 20 cores, with both versions running at once. Rounds 2 and 3 took
  16.7 and 20.9 s before, and 13.2 and 12.7 s after. Saturated replicas on separate machines were not measured again.
- **Test:** `tests/coordinator/ingest/test_shared_cpu.py`, in a model of a node.
- **Cost:** If the kernel or a tunnel needs over three times the node's own CPU for its traffic, the budget no longer falls when the cores fill. The late
  probe, the link's latency and the limit of three times the throughput still bound it.

## Short rounds

- **Cause:** One failure of the matrix was [PROM-41](bug-prom-41-checkpoints-wait-for-lost-leader.md). In the deterministic simulation, 2 of 40 runs with
  a lasting fault of one replica still fail in rounds of 8 s: a hung process of the leader, and a leader without a path to the sites. The
  upload window is 4.8 s and a failover may take 4 s, because the liveness timeout is at least 2 s.
- **Options not built:** A higher minimum for `round_seconds` would refuse stored settings. A deadline that a failover extends would break the bound
  on a round. A shorter liveness timeout would take every retransmission for a failure.
- **Fix:** Four waits did not shrink with the round. With eight degradations of the leader and of a follower of three, 16 of 128 runs failed.
  A confirmation of at most an eighth of the round left 2 of 128. Those needed a setup phase of at least 0.8 liveness timeouts, and a shorter grace for a node
  that alone has lost the leader. A silent process also counts as missing before its link is dropped. Then none of 160 failed.
- **Test:** `tests/deterministic/test_short_rounds.py`.
- **Cost:** In a round under 20 s, two slow probes give a verdict. A connected but silent site holds a setup phase of an 8 s round for 1.6 instead of 0.96 s.
  A round that needs most of its window without a fault still has no time for a failover.

## The whole matrix at 467d6fd

One run with seed 1 and `--jobs 8` on 16 cores: **614 of 626 cases passed.** Other work took about half of those cores. The machine's
32 processors had a median load average of 157, and at most 312.

| Failed case | Symptom |
| --- | --- |
| `minority_5x8s-wipe-follower-upload` | P6: the deadline passed in the publish phase. Uploads took 5.2 s. |
| `minority_5x8s-rollback-leader-reveal` | P6: the failover began about 6 s into the round. |
| `minority_5x8s-rollback-leader-publish` | P6, likewise. A later calibration also aborted while the replica rejoined, with 16 late sites. |
| `minority_5x8s-rollback-follower-keys` | Two rounds cut off 3 and 5 live sites. |
| Eight of `long_outage_5-partition` | [PROM-59](bug-prom-59-starved-partition-proxies.md), a bug of the harness |

The first four ran within two minutes. In the three rollback cases, the round before the fault already took 4.9 to 6.6 s of its 8 s, so the inferred
cause is a lack of CPU time. The group's 60 cases passed in one run at 653ab72, with less other work. That does not replace the result above.

One replica logged `disk error in POST /v1/blobs/3` with `ENOENT` just after attempt 3 aborted. Pruning an aborted attempt removes its directory
even during a write, which would explain it. The message is misleading, but only that request fails. It is unchanged.

## The whole matrix at 29c8a90

One run with seed 1 and `--jobs 7` on 15 cores: **623 of 626 cases passed**, including all 60 of `minority_5x8s`. The three failures were
PROM-48: the survivors' total count fell 5.7, 5.9 and 6.3 times.

An earlier run at c3cd892 had 7 jobs on 8 cores, two of them shared, and was stopped after 217 cases. All 34 of `minority_5x8s` failed, several
already in the round before the fault. One of them, alone on 4 cores, used about 3 core-seconds a round, as 0.2.0 did. One more case failed because its port was taken;
processes with different values of `TMPDIR` do not share the port cursor.
