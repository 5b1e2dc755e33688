# Rounds that wait for the unluckiest link

## Problem

`alliance-degraded.toml` at 98b47d9 counted every live site, in rounds of 553, 523, 512 and 555 s. The target is 520. Replica faults added at most 15 s.
The rest is two maxima in sequence: the last report came after 203 to 226 s, and the last upload 305 to 323 s later. Eighteen sites have links that vary
between 1.14 and 1.9 Mbps, and the unluckiest of them averages about 1.3 Mbps in each phase. It is usually a different site in each.

## Options

These gains were calculated for 12.2 bits down and 20.3 up. Only the last option was built.

| Option | Gain | Why not |
| --- | --- | --- |
| A better entropy coder for the delta | 1 s | Measured on this run's deltas: the byte planes are 0.08 bits above the empirical entropy. |
| Predict a delta from the previous one | 0 | Their measured correlation is 0.00 in this workload. |
| Divide the error evenly between the narrow noise and the delta's rounding | 4 s | The margin for dropouts is spent on the delta afterward, which is within 0.25 bits of the optimum. |
| Narrow only the varying links | 13 s | A probe of a few seconds cannot tell them from steady ones. One wrong guess leaves a site at full width for 330 s. |
| An early plan, which removes the barrier | Negative | It saves about 30 s of waiting, and its 3 more bits cost 45 s. |
| Let a site choose the width of each later block, or set it from its measured rate | At most about 13 s | The floor holds for each value, so blocks that are already sent cannot give up their share. A rate predicts only the next 45 s. |
| Send the low bit planes last, and end all slow uploads once the sum of their noise fits the budget | About 40 s | Built. It gained about 25 s. |

## Bit planes (83d4e5dd)

| Decision | Why |
| --- | --- |
| Omitted slices are zeros, which the node writes | An upload keeps one size and one digest. Admission, staging, mirrors, resumption and checkpoints did not change. |
| The trailer sums counters of the dropped bits | The decoder gets the true noise before the vector opens, also of sites that have vanished. |
| The leader commits all limits once | Two leaders could otherwise give the same share away twice. A limit is never beyond both the plan and what the site has reported. |
| The ending is a second request, and the first stays open | Closing it would lose about 1 MB of buffers, or 5 s. A chunked body would go through aiohttp's parser. Neither was built. |
| The site keeps each value's low byte | It would otherwise mask the update once for each plane. |
| A site stops at the planned slice near the deadline, or beside another job | Extra bits must not cost a site that a fixed width counts. |

A model of the scenario's rate process, with 100 rounds and no latency, gave each change's own gain in seconds of the upload phase:

| Variant | Mean | 90th percentile | Worst |
| --- | --- | --- | --- |
| One width | 306 | 322 | 343 |
| Planes, 3 to 8 dropped bits | 277 | 290 | 305 |
| Planes, 0 to 8 | 277 | 290 | 305 |
| **Planes, 3 to 8, and the worst-case noise of the few largest droppers** | 272 | 282 | 289 |

That tighter noise first applied to all plans. It changed the plan for 3 narrow sites of 6,000, and a test of it, so now only planes use it.

### Measurements

**The full scenario has not run with planes.** The stand-in samples 200 of 600 sites, with the same 42 steady and 18 varying slow links on average, the same faults, and 300,000 to 1,000,000 records.
Its model and times are halved, so **double these seconds**. Each ran once, with different samples, at a load average of 50 to 190 on 32 cores. The first two ran side by side. None cut off a live site.

| Code | Upload phases, s | Intervals of versions 2 to 5, s | Deferrals after version 1 |
| --- | --- | --- | --- |
| One width (2456e76d) | 158, 150, 159, 151, 157 | 261, 282, 278, 280 | 3 |
| Planes | 140, 144, **189**, 142, 142 | 261, **319**, 270, 267 | 2 |
| Planes and the deferral rule below | 145, 146, 144, 142, 141 | 266, 252, 256, 263 | 0 |

- Doubled, the worst round fell from 564 to 531 s, which **still misses 520**. The last report, after 200 to 240 s, is now what varies. The largest error of the last run was 8.7e-5 M.
- In the phase of 189 s, a varying site sent the full width, and all other sites had ended by 149 s. It had probed again after a deferral, at a load average near 190, and probably measured twice its rate. That weakness of probes remains.
- The stand-in with the full model and times, without the deferral rule, took 516 and 522 s for versions 1 and 2, with uploads of 289 and 298 s and a throttled leader in the second. It was then stopped to free the disk, before its checker ran.
- `python -m benchmarks.varying_links 0 1 2 3 4` is deterministic, with 15 slow sites of which 5 vary, and equal rates for both variants: 280, 276, 286, 304 and 291 s with one width, and 260, 265, 264, 278 and 268 s with planes.
- Equal links gain nothing and lose about 1 s: 217 against 218 s there with `--varying-sites 0`. With real processes, 1.3 Mbps links and 35% of the size, rounds took 196 to 201 s against 194 to 204 s.
- A steady slow site beside varying ones sends about 2 more bits a value.
- A first stand-in with 60 slow sites of 80 was stopped. In a deterministic run with 10 of 12, the plan dropped no bits, since the dead zone costs more than it saves. Such a sample has no planes.

### Deferrals that gained nothing (f8d598be)

[Deferral](long-trainers.md) was added after 98b47d9. It fires if one site's rate predicts a late upload with a margin of 10%, which after a last report at 226 s means under 1.31 Mbps. One of 18 varying links usually
probes that low. Now the estimate allows for omitted slices, if the last plan had planes, each late site keeps the 10% at its minimum size, and enough slow sites have time to release their shares.

The leader then had to await such a site, whose planned size is late. Ending that allowance with the limits cut the site off in a test, because its last report still counted the planned slices. The stand-in ran before this last correction.
A job's first round has no earlier plan, and may still defer. Using peak rates instead was rejected: an unobserved link's peak is twice its rate, so a steady slow site beside a long trainer would be lost.

## Slowest counted links

`benchmarks/slow_links.py scenarios/alliance.toml --sites 240 --sample-size 60` at 98b47d9 with the variants below, once each on a loaded machine. No live site was cut off.

| Variant | Intervals, s | Delta bits | Slow upload bits |
| --- | --- | --- | --- |
| `1.3-mbps` | 553, 547, 560 | 11.9 | 20.5 to 21.3 |
| `1.1-mbps-tolerance-1e-3` | 537, 528, 499 | 9.2 | 16.7 to 17.6 |
| `tolerance-1e-2` | 250, 266, 251 | 5.3 | 14.2 to 14.6 |

## Bit planes at full size

`scenarios/alliance-degraded.toml` at ebe05c60 ran once, on 12 processors of its own. It counted every live site, and every version was right. The rounds after the first took 500, 490 and 482 s,
against 512 to 555 s at 98b47d9, before bit planes. Other changes lie between those commits too. The first version took 473 s: its first attempt deferred the uploads after 180 s for one site, and the second took 293 s.
Publication took 2.3 to 3.1 s, and the replicas used 251 to 308 core-seconds for each publishing attempt.
