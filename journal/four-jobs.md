# Four jobs on one federation: the simulator, and what the runs found

## Problem

The target is four copies of the main job on the same 2,400 sites, each with a round every 600 s, with one replica lost at the peak. No live site may be cut off,
and a period may cost 800 core-seconds. The simulator knew one job, so nothing had run several at a size where they compete.

All figures are from single runs on a shared virtual machine with 32 processors. Its load average was 30 to 200, of which a full-size run makes about 15.

## The simulator

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How a file names jobs | The top level stays the job `default`, and each `[[jobs]]` entry inherits from it. A job is then a `Scenario` of its own, so the oracle, checker and report did not change. | A list of all jobs, which would give each existing file two spellings |
| History | One list, in which each event names its job. A job is checked on its own events and the federation's. | One history for each job, which could not show events under the wrong job |
| Dropouts | Attempts with one number rank the roster in the same order. A site that vanishes leaves all its jobs. | Independent draws, with which each sample would lose 24% instead of 15% (calculated) |
| Cost | By period, from one version of the last job to its next | By attempt: the jobs share every process |
| A fault at the peak | When the uploads' rate reaches a fraction of the last period's peak | At the last peak's offset from the opening. In small runs the rate was then 107%, 6%, 32% and 1% of the peak. |

`test_several_jobs.py` swaps four kinds of events between two jobs, and gives one job's oracle the other's updates. The checker reports each.

## Findings

The small scenario samples 40 of 160 sites, with bytes and times divided by 10. With independent draws it cut off 28, 15 and 6 sites in its three periods, and with the joint draw 3, 3 and 1.
Each sample has only about four slow sites, so its first openings differ by chance, and its 3 MB deltas are exempt from the site's queue. It found the third and fourth rows below, and hid the rest.

| Finding | How it showed | Change | Gain by itself |
| --- | --- | --- | --- |
| Each run took an equal part of the free disk when it opened | By reading: four runs that open in turn could reserve 146% of the disk | One budget for all runs, and a small guaranteed part for each | 80% in the same case (`test_shared_disk.py`) |
| A slow site refreshed its three idle jobs' models with the priority of the announced job's prefetch | Full size: the first openings took 540 s, and three of four attempts then deferred their uploads | A refresh yields to a prefetch | 235 s, and no deferral |
| A download below 4 MiB blocked no prefetch | Small: the resumed tail of a model took twice its time, and its attempt deferred | A prefetch yields to it | Only a unit test; about 17 s for a slow site at full size (calculated) |
| A deferred retry waited for the next period, and replaced sites that it then did not await | Small: three live sites cut off | It opens at once (`joint-draw.md`) | Not measured alone |
| The leader planned for every batch of heartbeats, and every 50 ms while an opening was overdue | Full size: 0.5 cores during the first prefetch | After 5 s in one phase, heartbeats wait for the timer | The cores' CPU time in that phase fell from 15 to 6 core-seconds in 30 s |
| Every job repeated its unchanged report | By counting | Only the job with the shortest interval does | 52 instead of 82 reports from an idle site in 600 s (calculated); not timed |
| The upload memory was sized for one job | Full size: 46 GB of files. The first touch of their pages took 76 of the phase's 406 core-seconds. | The capacity grows with the jobs, up to a third of the memory | See below |
| Each progress report and each repeated request examined all four queues | 8 and 7 core-seconds by profile | Only an ended transfer or a request at the head does | Not timed alone |

## Staging does not shrink with pacing

I expected the paced uploads of four jobs to need little more space than those of one. But 720 uploads on 5 Mbps links take 100 s each, and must all run within the 210 s of the slowest.
Openings 30 s apart hardly separate them, and a cold start opens all four jobs at once. The three replicas then stage about 70 GB, in memory and files together.
More memory moves bytes from files to pages that the next period reuses; in the first period, allocating it cost 53 core-seconds. I stopped three runs for their disk use before I had measured this.

A longer stagger would lower the peak, but a slow site in one period's last job could then not be in the next period's first. Adding an upload to the sum while it arrives would need no staging, but a dropout's prefix could not be removed again. Neither was built.

Mirrors may use half of a node's disk budget, and were refused while three replicas shared 30 GB of free disk.

At a load average of 200, the nodes' CPU probes were late, so their bandwidth budgets fell. They received 230 to 580 MB/s, where the deadline needs about 315, and the leader changed once without a fault.

At a load of 60 to 90 the same happened, and the budgets fell to their floor of 42 MB/s for each node, which ignored the jobs. The last uploads on 20 Mbps links began 270 s after their plan.
The floor is now twice the jobs' mean rate, 224 MB/s here. The four first rounds took 416, 448, 479 and 496 s before, and 386 to 406 s afterwards, at a similar load and with other commits in between.

That run's profile also showed that a status computed every site's reduced share: 17 of the cores' 131 sampled seconds, under the simulator's one request a second. It is now reused for a tenth of a round.

## The full-size runs

| Run | End | Result |
| --- | --- | --- |
| 1 | Stopped in period 1 | The first openings took 540 s, and three attempts deferred. |
| 2 | Stopped in period 1 | 47 GB of staged files, more than the machine could spare |
| 3, 4 | Stopped in period 1 | They reached a limit of 32 GB of files. Run 4 had a load average of 200. |
| 5 | Stopped in period 2, at 69 GB of memory | Period 1 excluded no live site, and took about 1,450 core-seconds. Its versions were not compared with the oracle. |
| 6 | Stopped in its first minute | Restarted with the budget's new floor |
| 7, at 79919a04 | Passed | Eight right versions, no live site cut off, no abort; 1,383 and 981 core-seconds |

In run 7, two of the twelve staging directories were on tmpfs, and the killed replica's staged files were deleted. `docs/performance.md` has its table.
The scenario has two periods, because a third did not fit the time. The fault therefore takes its level from the cold start's peak: it came at 60% of that, which was 66% of its own period's peak.
A kill later in the slowest uploads, when only mirrors can save them, was not run at full size. Nor was a period without a fault, or one in which the sites hold recent versions of all four models.

**The target of 800 core-seconds is missed by 23%.** Period 2 sent 192 GB to sites, where the estimate behind the target assumed 128 GB. At about 1.1 core-seconds for each GB, that is 70 of the 181 (calculated).
The loss of a replica also took a third of the upload memory, so more uploads went to new pages of files. Period 2 was not profiled.

The small scenario, with every change but the last two, cut off 1, 0 and 0 sites and deferred one attempt, at a load of about 120. With all of them, three runs cut off no site and aborted nothing.
