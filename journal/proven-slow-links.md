# Spending accuracy only on links that are proven slow

## Problem

On unshaped links, 1 of 9 full-size versions had an error of 9.5e-5 M instead of at most 1e-5. One report
of a slow link among 1,200 makes the delta coarse, and that needs only a 312 kB probe that takes 0.74 s.

A trace of 150 of 600 sites and 20M parameters on 2 cores showed such probes on loopback. After three of
them, sites reported as little as 490 kB/s in one direction; the limit is 420 kB/s in one, or 840 in both. Their
empty requests took 0.2 to 0.9 s. A body needs several iterations of two overloaded event loops, and only one round trip was
subtracted. On virtual time, a fast link with a round trip of 0.9 s reported 60 kB/s, and its version missed the floor. TCP's
slow start does the same to a real long path. So the estimator's rule that a probe is only a lower bound was right,
and the leader read that bound as the rate.

## Options

| Option | Verdict |
| --- | --- |
| Judge by the peak rate | It is only twice the probe's rate. It also remembers 300 s of transfers, so a link that became slow would be cut off for many rounds. |
| Subtract the site's event loop lag | Blind to the node's lag and to the path. |
| `TCP_INFO` | It separates the link from the endpoints, but stops at a proxy. |
| Probes of 5 s or more | They would add to every cold start, and exceed a short round's time for probes. |
| **An upper bound next to the rate** | Chosen |

The first four were reasoned, not built. The bound subtracts `ceil(log2(1 + size / 14,600))` median empty requests
from the best probe. On the trace's 163 estimates, its lowest value was 5.9 MB/s, and the next 312 MB/s.
A transfer lowers it only after a sixth of the window and five samples, because a stall gives one sample.

Only the loss of accuracy needs the proof. Prefetching still follows the rate, and supplies the proof for a downlink.
One proven site suffices for the whole round, since the floor is 1e-4 from then on.

## Cost

A slow link whose probes are mostly round trips gets larger probes, up to the former limit. If it is the only slow
link and still not proven, it sends one upload at full width, which proves it.

## Wrong guesses

The first version took the bound from the latest probe size. On a trace from one core, 9 of 678 links looked slow by
their rate, and one still did by its bound: its size had just grown, and the only probe of that size stalled for 10 s. A bound now needs
two probes of one size. That version also let the probes after a missed upload undo a transfer's proof.

The suspect was the site's masking or the node's queue during a transfer. In the trace, the lowest rate of a transfer was 1.4 MB/s:
the time in the queue is not measured, and a long transfer amortizes the lag.
