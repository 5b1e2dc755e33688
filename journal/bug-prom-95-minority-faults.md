# PROM-95: One faulty site or replica can cost an attempt (open)

- **Found by:** A review of the known issues, and the fault matrix of 0.4.0, in which 29 of 654 cases aborted an attempt or cut off a live site.
- **Cause:** For corrupt report shares, the set of reporting sites is final before the committee decrypts them. The matrix's failures, all with `round_seconds=8`, are analyzed below.
- **Test:** `test_sender_of_undecryptable_shares_costs_no_attempt`, an expected failure.

## A throttled follower in a round of 8 s

Since the fix of HANG-132, `test_degradation_costs_no_site_in_a_short_round` failed for `slow_down_link` with seed 3. That is 1 of 32 runs over seeds 0 to 15; 0.4.0 fails none.
The fix was kept, because without it one failing leader can stop the cluster.

The follower counts as lost 3.2 s after the fault. That verdict needs another 0.9 s to reach its site over the throttled link, and the phase `shares` has reached its `latest_end` 40 ms earlier.
Before, the site's shares arrived 0.2 s ahead of that limit. `_has_timed_out` ignored a failover at `latest_end`, although the site's upload deadline allows for it.

**Fix:** A connected site that is failing over now gets the extension in the phases `keys`, `shares` and `limits` too. A disconnected one does not, because a new leader takes every dead site for one that is failing over.
The report phase can then start after the upload deadline, where it used to abort at once, so a late one gets a quarter of the remaining time.
`test_silent_link_of_a_missing_site_extends_a_setup_phase` therefore expects 4.0 s instead of 2.88 s.

## Corrupt report shares

A site now restores its reports from its own bundle, and withdraws if that fails; see [self-checks.md](self-checks.md). `test_site_that_finds_its_shares_corrupt_costs_no_attempt` shows it.
A fault that its check repeats, such as a wrong shared secret, still costs an attempt. The tests of that abort, and the expected failure above, switch the check off.

## The whole matrix at 11bf437a

One run with seed 1 and `--jobs 5` on 10 cores of a machine whose other cores were busy: **640 of 654 cases passed.** All 14 failures have `round_seconds=8`, and none violates P1 to P5.

| Failed cases of `minority_` | Cause | Change |
| --- | --- | --- |
| `3x8s-`: `pause-leader-publish`, `partition-leader-reveal`, `partition-follower-confirm` | A silent site was awaited in the upload's extension, so a later failover did not fit. | A site that has timed out leaves the time of a failover. |
| `5x8s-kill-follower-upload` | All uploads had arrived, but an election in etcd delayed their checkpoints. | A staged upload gets the extension. |
| `3x8s-wipe-leader-upload`; `5x8s-`: `kill-leader-upload`, `partition-leader-keys`, `partition-leader-shares`, `partition-follower-upload`, `wipe-leader-shares` | Dropouts and the failover left too little of the window, and the attempt aborted with up to 1.6 s left. | An attempt that the nodes have delayed waits once more, while the predicted publication fits. |
| `5x8s-partition-leader-reveal`, `3x8s-rollback-follower-shares` | Dropouts and the failover together took more than 8 s. | None |
| `3x8s-rollback-follower-keys`, `-upload` | A round without a fault took 6.7 and 7.8 s instead of 2. A lack of CPU time is inferred. | None |

After those changes:

| Run | Result |
| --- | --- |
| The 14 cases, one at a time | 14 passed |
| All 120 cases with 8 s, `--jobs 5`, with saturated cores and 5 to 16% of steal time in one sample | **98 passed, against 106 before**: 56 of 60 with three replicas, 42 with five. In 10 failures, the first round took 8 s without any fault. |
| Those 22 failures, `--jobs 3` | 22 passed |

These runs had different loads, so they show neither a gain nor a loss. `tests/faults/test_leader_deadlines.py` shows each change on a simulated clock.

## What remains

- **The sum of the waits.** A silent site costs 3 s and a failover 1.5 to 4 s, so two silent sites and a failover can exceed 8 s. [PROM-21](bug-prom-21-short-rounds-and-busy-cpu.md) has the options.
- **A throttled node.** All 124 degraded cases passed, but four with a throttle took 21.6 to 27.3 s, where a round without a fault takes about 2 s. No change was tried.
- **A site that reaches only a degraded node** is still left out. No change was tried.

## Expected failures

`tests/deterministic/test_minority_fault_limits.py` has these cases. Each of the first five failed for four seeds, and passed without its trigger.

| Clause | Case |
| --- | --- |
| Dropouts and a failover in 8 s | Three sites fall silent in successive phases, and the leader in the reveal. About every second seed aborts, so the test tries twelve. One dropout never did. |
| A saturated CPU in 8 s | All replicas are 50 times slower. A round of 60 s survives that. |
| Uploads that barely fit | Trainers return after 20.5 s of 30, which is 6.5 s after `context.deadline`, and upload for 5 s. Trainers that kept that deadline lost no site in any run with near replicas. |
| A distant remaining replica | It is about 210 ms away, in a round of 40 s with a hung trainer. Trainers that keep their deadline lose the attempt too, in four of six runs. |
| A site that reaches only a degraded node | That node's fsync takes 2 s. |
| A throttled leader | Handshakes take 2 kB each way, and the link 0.04 Mbps. Six of ten seeds add 21 to 23 s, so the test tries sixteen. |

The simulated handshakes have no size otherwise, and the leader then adds at most 15.3 s in 36 runs. On real processes, twelve cases of `degraded_[35]-throttle-leader` took 7 to 31 s for the whole round, four of them over 20 s, at a load average of 30 to 80.
