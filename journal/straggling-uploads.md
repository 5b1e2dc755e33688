# Why rounds on varying links miss 520 s

## Problem

`alliance-degraded.toml` at 98b47d9 counted every live site, in rounds of 553, 523, 512 and 555 s. The target is 520. Replica faults added at most 15 s.
The rest is two maxima in sequence: the last report came after 203 to 226 s, and the last upload 305 to 323 s later. Eighteen sites have links that vary
between 1.14 and 1.9 Mbps, and the unluckiest of them averages about 1.3 Mbps in each phase. It is usually a different site in each.

## Options

None was built. All gains are calculated, for 12.2 bits down and 20.3 up.

| Option | Gain | Why not |
| --- | --- | --- |
| A better entropy coder for the delta | 1 s | Measured on this run's deltas: the byte planes are 0.08 bits above the empirical entropy. |
| Predict a delta from the previous one | 0 | Their measured correlation is 0.00 in this workload. |
| Divide the error evenly between the narrow noise and the delta's rounding | 4 s | The margin for dropouts is spent on the delta afterward, which is within 0.25 bits of the optimum. |
| Narrow only the varying links | 13 s | A probe of a few seconds cannot tell them from steady ones. One wrong guess leaves a site at full width for 330 s. |
| An early plan, which removes the barrier | Negative | It saves about 30 s of waiting, and its 3 more bits cost 45 s. |
| Send the low bit planes last, and end all slow uploads once the sum of their noise fits the budget | About 40 s | The only option that reaches the target. Uploads would have variable lengths, which changes admission, resumption, mirrors, checkpoints and the decoder's noise. |

The last option is the next step. Steady links would go on to full width, and leave the whole noise budget to the few sites that are late.

## Slowest counted links

`benchmarks/slow_links.py scenarios/alliance.toml --sites 240 --sample-size 60` at 98b47d9 with the variants below, once each on a loaded machine. No live site was cut off.

| Variant | Intervals, s | Delta bits | Slow upload bits |
| --- | --- | --- | --- |
| `1.3-mbps` | 553, 547, 560 | 11.9 | 20.5 to 21.3 |
| `1.1-mbps-tolerance-1e-3` | 537, 528, 499 | 9.2 | 16.7 to 17.6 |
| `tolerance-1e-2` | 250, 266, 251 | 5.3 | 14.2 to 14.6 |
