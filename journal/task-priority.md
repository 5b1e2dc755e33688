# How much a task delays rounds

## Problem

During a sum over 2,400 sites, rounds of 0.43 s took 0.94 s, and at worst 3.4 s. The suspects were the uploads through the leader's core and the heartbeats of all sites, but the sites shared the replicas' cores.

## Isolating the cause

Pinning the task's sites to other cores was not enough: rounds still went from 0.65 to 1.33 s, because the machine's other work moved onto the nodes' cores.
So `benchmarks/task_scale.py` now also runs a control federation on those cores, with the same rounds and no task. **The control slowed down too**, for example from 1.09 to 1.61 s. Most of the doubling was the machine.

The rest was about 20%, and neither suspect was its largest part. In a profile, the task took about a tenth of the leader's loop, and the workers' largest item was TLS handshakes.
The delay peaked in the first two steps, when all sites open their sessions and fetch the roster. In the later steps, the workers used about 0.1 cores more than without a task, heartbeats included.

## Changes

- Sites spread their sessions over 3 ms for each enrolled site, up to half the liveness timeout, and again after a failover.
- Tasks get a third of their share of the leader's loop for a second after any phase change, and during the short phases. An answer is also charged when it is processed, because a backlog used to run without any limit.
- Idle sites' heartbeats stay in read batches during a task. Their rate is unchanged, because a slower one lost a third of the sites in a failover ([tasks.md](tasks.md)).

Each cell lists single runs on a shared machine with 32 cores, at a load of 38 to 88. A ratio divides the median round by the control's in the same period. Before the task, it was 0.98 to 1.16. Every sum was exact, and no round aborted.

| Task | Version | Ratio during the task | In its first step | Task's seconds |
| --- | --- | --- | --- | --- |
| 2,400 sites, 100 values | Before | 1.25, 1.21, 1.19, 1.21 | 1.37, 2.01, 1.55, 1.49 | 120, 115, 135, 63 |
| | The first two changes | 1.11, 1.26 | 1.30, 1.42 | 87, 109 |
| | All three | 1.16, 1.10 | 1.17, 1.23 | 94, 77 |
| 120 sites, 100,000 values | Before | 1.17, 1.17, 1.08 | | 46, 30, 38 |
| | All three | 1.15, 1.09, 1.09 | | 68, 72, 63 |

Except for the first run, "Before" is the new code with these changes turned off, apart from the second charge. With all three, the longest rounds during 2,400 sites took 3.1 and 1.6 s, and the control's 1.9 and 1.4 s.
One further run, at a load of 100, was stopped in its last step after 210 s.

The gain in the first step is clear. The gain for large uploads is within the noise, and such a task takes nearly twice as long beside rounds that never pause. Rounds of minutes mostly train or upload, and then leave tasks their whole share.
These runs cannot separate the three changes, and no run had an idle machine. The simulated sites answer over many seconds, so real ones would make sharper bursts, which the lower share is meant for.

## Not built

Adding uploads in the workers would take their bytes off the leader's core. A group counts only when complete, so its sites would need the same worker, or partial sums would have to move. For the measured delay of about 10%, that was not worth a second ingest path.
A failover still loses the uploads of sites that have left.
