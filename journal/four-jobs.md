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
