# The joint draw

## Problem

Jobs drew their samples independently. A site at 2 Mbps needs about 385 s of a 600 s round for one job of 20M parameters, so a second job that chose it
cut it off. Four samples of 600 from 2,400 sites leave no spare capacity. The draw must keep each sample uniform, must make no job wait for another,
and must keep the bound of `protocol/differencing.py`.

## Options

Only the last was built. The others were rejected by analysis.

| Option | Why not |
| --- | --- |
| Draw all samples in one commit, a period ahead (the first design) | An entry holds one job's state. A job with another period, a retry or a stalled driver has no place in that commit. |
| Draw from the sites that are idle now | At full load, the only idle sites are the job's own last sample: four permanent cohorts. |
| Systematic sampling at u, u + 1, ... (the first design) | With capacity 2 and four jobs of probability 1/2, jobs 1 and 3 get the same sites. If all links are alike, their samples are equal, which is the worst case for differencing. |
| A credit for each site that was skipped | It is volatile state, and a critically loaded queue at full load. |
| The maximum-entropy distribution | Its weights need an iteration for each class of site, and are infinite at full load. |
| **Sampford's design, one conditional draw at a time** | Closed form, exact marginals also at full load, and every set of jobs is possible. |

Each job draws when it always did, conditional on the samples that other jobs have opened or announced for an overlapping window. Those are in the committed states,
so a failover loses nothing, and the format did not change. With a common period, the draws of one period are exactly Sampford's distribution. Without one, they are
a Gibbs sampler of it: the marginals stay right, but at full load the chain would never move, so such jobs use 80% of a capacity.
Pareto sampling turns the sites' probabilities into an order, to which the organization cap applies as before.

## Measurements

`python -m benchmarks.joint_draw` runs the production schedulers for 100 periods, with 2,400 sites that start unmeasured. A tenth are slow (2 Mbps, capacity 1),
and three tenths medium (20 and 5 Mbps, capacity 2). Cells give the participation relative to a uniform sample, as the mean of four jobs, without overbooked sites.

| Federation | Slow, independent | Slow, joint | Medium, independent | Medium, joint | Overbooked sites in an attempt, independent; joint | Share in `status` |
| --- | --- | --- | --- | --- | --- | --- |
| All online and subscribed | 0.68 | 1.00 | 0.94 | 1.00 | 29; 0 | not reduced |
| 5% offline | 0.67 | 0.95 | 0.94 | 1.00 | 31; 0 | 0.95 |
| 80% subscribe, but slow sites run all four | 0.63 | 0.81 | 0.95 | 1.03 | 37; 0 | 0.81 |
| Back to back | 0.60 | 0.77 | 0.93 | 0.97 | 35; 0 | 0.80 |
| Periods of 600 and 900 s | 0.79 | 0.79 | 0.97 | 1.01 | 16; 0 | 0.80 |

With independent draws, the job that opens last counts only 0.42 of its slow sites. The joint draw costs about 40 ms of the leader's CPU for each attempt.

What each part gains by itself:

| Part, with 400 sites | With it | Without it |
| --- | --- | --- |
| Aligned openings, for jobs created 150 s apart: slow sites that stay in a job's next sample | 26%, as by chance | 100%: permanent cohorts |
| 80% utilization, back to back: the same, and the share | 35%, 0.78 | 57%, 0.96, and only because durations vary by 5% |
| The least sufficient capacity for an unmeasured link: the share in the first period | 1.00 | 0.70 |
| Replacement before the opening: overbooked slow sites in that first period without the previous part | 0 | 14 |
| The same in 100 periods back to back | 0 | 7 |

## Privacy

If all links have capacity 1, four samples of a quarter partition the sites in every period. The totals of two periods then differ only by the dropouts, for every input that
the jobs share, such as a sample count. The bound assumed independent samples and would not have shown it. It now takes each site's conditional probability, and a draw
releases the fastest sites into independent sampling until it holds (`test_samples_of_one_period_do_not_partition_a_large_federation`). With 2,400 slow sites, that is 750 of them in the last draw of a period. In the main job, 60% of the
sites carry all four jobs, so nothing is released once links are measured. Federations that fail the bound anyway are fully coupled, because their authority has accepted disclosure.
The bound treats Pareto sampling as conditional Poisson sampling, which it only approximates, and the proof is unreviewed.

`job create` used to look for an identical model file. That missed a nearly equal model, and the model of a job that a recovery had discarded.
It now compares nothing, and applies the rule of `model replace` to the samples of every job. The cost is one flag for each job of a small federation.

## What failed

- The check before an opening used the other attempts' expected windows. An attempt that outlasted its window kept its sites in both samples.
- With those attempts' deadlines instead, two jobs that run back to back gave slow sites a share of 0.88 instead of 1. The check now uses the estimated end of the uploads.
- The privacy check first used probabilities that did not add up to the sample size. With all links slow and two jobs back to back, 11 of 14 consecutive samples were exact complements,
  although the check passed. It now scales the odds to the sample size first.
- A retry that only took over deferred uploads waited for its next slot and replaced its slow sites, which lost a period and cut off the substitutes. It now opens at once, unchanged.
- In the first deterministic schedules, slow sites missed attempt 1 although only one job had sampled them. They were refreshing their other job's model at the same priority as the announced one.

## Capacity and openings in 0.4.0

A site's **capacity** is the number of its jobs whose model downloads and uploads fit into one round at its measured
rates, and is at least one. With 20M parameters and 600 s rounds, it is 1 at 2 Mbps, and 2 at 20 Mbps down and 5 Mbps
up. Jobs that together need a tenth of the link or less do not count.

Give large jobs the same `round_seconds`, and leave `back_to_back` off. They then open one after another, a twentieth of
the period apart, or closer if there are more than four. A new job moves its second opening by up to half a period to
join them. Jobs without a common period use only 80% of a capacity, because their slow sites could otherwise never
change jobs.

No regular opening waits for another job, and a paused, archived or stalled job reserves no link. A retry waits while
other jobs need its slow sites, but at most until its own next period.

- The first draws precede the measurement of a link. If they overbook it, the leader replaces that site before the
  attempt opens.
- A sample has a fixed size. If too few other sites exist, as when every job samples the whole roster, it takes a busy
  site, which can then miss a deadline.
- Privacy comes first. If nearly all links are slow and fully used, one job's sample would follow from the others', and
  the bound on repeated sums would fail. The leader then draws the fastest sites independently, about 750 of 2,400, and
  those can be overbooked.
