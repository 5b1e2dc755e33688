# Counting 2 Mbps sites in a round of 480 s

## Problem

With plain transfers a symmetric 2 Mbps site needs 320 s down, up to 60 s of training and 320 s up.
Each bit for each parameter costs it 10 s, so a round of 480 s leaves about 41 bits for both ways.

## Each mechanism alone

`scenarios/alliance-small.toml` (bytes and times divided by 10; the goal is 48 s and the upload
deadline 54 s), with one mechanism disabled in the source at a time. One run each, on a machine with
a load average of 40 to 100. Intervals are between publications, for versions 2, 3 and 4.

| Disabled | Live slow sites cut off | Intervals, s | Verdict |
| --- | --- | --- | --- |
| Nothing | 0, 0, 0 | 52.0, 43.7, 44.8 | |
| Prefetch by the announced sample | 2, 4, 2 | 44.4, 53.3, 55.4 | Needed in every round |
| Deltas | 0, 3, 0 | 67.5, 27.8, 68.8 | Needed. Without them rounds wait for whole models, or lose the sites |
| Coarse rounding of the delta (17 bits, not 12) | 0, 0, 0 | 59.5, 49.7, 46.3 | 5 bits, which is 5 s here |
| Narrow uploads (32 bits, not 26) | 0, 0, 0 | 50.3, 51.8, 49.0 | 6 bits, which is 6 s here |
| Cut-off by measured rate, with 0.2 Mbps links added | only those | 54.7, 54.6, 55.0 | With it: 56.8, 44.9, 44.4 |

All five are kept, and none needs a setting. One narrower modulus for all sites would reach 27 bits
(`encoding.md`), one more than narrowing after masking, and would cost the fast federations their
1e-5 accuracy or need a setting.

## Who narrows

The width must be fixed before the first byte, and the noise budget is shared, so the leader assigns
widths when the shares phase closes. It needs each uplink's rate by then. A download says nothing
about an asymmetric uplink, so a sampled or announced site probes it with 1/256 of the model's size.

The first full-size run counted every site, but version 3 took 487 s. Its 26-bit sites were done by
458 s; about ten 2 Mbps sites had been left at 32 bits. There were two candidate causes, and both
were changed together:

- The group was "within 0.6 of the slowest upload". One low measurement moved that reference past
  the real 2 Mbps sites. The reference is now the upper quartile of the slow uploads.
- Each probe subtracted its own round-trip time. A stalled empty request made a link look up to four
  times faster. The best time and the best round trip are now taken over all probes.

The opposite error matters too: one fast site that looks slow would raise the error of an unshaped
round from 3e-6 to 6e-5. A link that looks slow is therefore probed again at intervals.

A rate taken from 2,000 bytes after a stall marked fast sites as too slow for several rounds. Short
transfers now give only a lower bound.

## The round after a cold start

Version 1 cannot count the slowest sites, and closes as soon as that is certain. The next sample's
prefetch may then be unfinished. The first rule held the next round only until the site had 12% of
`round_seconds` to spare, which training alone used up: slow sites were cut off from version 2 in
several scaled runs. The allowance is now 25%, and no later run lost one.

## Left as it is

- A link reset costs a site about 1 s of handshakes whatever the scale, so scaled intervals vary
  more than full-size ones.
- Control messages have their own connection, which shares a site's full link fairly with a transfer,
  but has no priority over it.
