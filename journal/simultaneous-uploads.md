# All uploads start at once

## The problem

Uploads used to start whenever a site had trained, spread over a minute or more. Now all of them
start when the plan is committed. A node admits transfers in the order of their slack, but only among
the requests that it already has, and it never preempts one. The request of a slower link arrives
later, because its round trip is longer. So the start is biased towards the links that matter least.

## Method

`tests/coordinator/ingest/test_simultaneous_start.py` is a fluid model of one of three nodes in the main
job. It drives the production queue, bandwidth budget and disk budget in virtual time: 200 sites, 62.5 MB
each, requests five round trips after the plan, and a commit of 1 s. It has no mirrors and no CPU cost of TLS.

Seconds after the plan, as the last start / the last commit. The node has 2 workers and 20 GB free.

| Node rate | 2 Mbps | 5 Mbps | 20 Mbps | 1 Gbps | Peak staged |
| --- | --- | --- | --- | --- | --- |
| 125 MB/s | 0.7 / 252 | 3.3 / 104 | 78 / 104 | 101 / 104 | 5.7 GB |
| 80 MB/s | 0.7 / 252 | 5.1 / 106 | 133 / 189 | 163 / 189 | 5.0 GB |
| 125 MB/s, 5 GB free | 0.7 / 252 | 104 / 235 | 156 / 190 | 17 / 20 | 3.1 GB |

The main job needed no change. The 2 Mbps sites need over a third of the time left, so they bypass the
bandwidth budget, and the others finish long before them. With 3 GB free, the node misses the deadline.

## What went wrong

My guess was that the result holds for any mix of links. It does not if the slowest link is too fast to
bypass the budget. With only 5 and 20 Mbps links, the 20 Mbps sites filled the budget 0.15 s before the
5 Mbps sites asked, and held it for a whole transfer. Gigabit links hide this, because they fill the budget first
and release it within seconds.

| Option | Last start of a 5 Mbps site | Last commit |
| --- | --- | --- |
| No change | 26.3 s | 127 s |
| **Half of the budget during the first 2 s, or 5% of the transfer's duration** | 2.1 s | 103 s |

With one worker the change gives 8.0 s instead of 12.0 s. The rows of the first table that were measured both with
and without the change are equal.

Two options were not built:

- Delaying every admission by 1 or 2 s would cost small federations that time in each round, although they
  never fill the budget.
- Letting a slower link ignore the load of faster ones would oversubscribe the node once for each class of links,
  at the moment when the slowest sites measure their rates.
