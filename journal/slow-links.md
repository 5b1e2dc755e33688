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

## A link that recovers

The leader cuts off a site for its reported rate, and only transfers measured that rate. So a site whose link was once too slow never measured
again, and stayed excluded until it restarted. No scenario showed it, because a simulated link keeps its rate. An independent review by a model found it
while throttling real connections with `tbf` and `htb` between network namespaces (one replica, 6 sites, 4 MB, `round_seconds=40` unless noted).

| Condition | Before | Change | After |
| --- | --- | --- | --- |
| Uplink at 0.3 Mbit/s for the first 40 s, then 4 (2 runs) | Excluded from all 51 versions | Probe whenever sampled after a missed upload | Counted again after the recovery |
| 80 MB, 600 s rounds, all 4 sites required, uplink from 0.7 to 2 Mbit/s (2 runs) | With the change above, still 7 aborts in 230 s: a retry's upload began at once and discarded the probe | The upload waits for the probe in flight | The first retry published |
| One download at 0.7 Mbit/s (3 runs) | 28 to 32 exclusions, until the run ended: each version cancelled the download before it measured anything | An unfinished download raises the rate | 2 exclusions |
| Downlink at 0.4 Mbit/s for 60 s (1 run) | 13 partial files, one more with each version | Delete those outside the plan | 1 |

Making the shares wait for the new probes also cured the retries, but an unusable link would then delay each round by up to 5% of `round_seconds`.
Repeated probes only raise the rate, since the next upload corrects one that is too high. A first reproduction lowered the uplink in mid-upload and
showed nothing: the average stayed high enough for the site to start its next upload.

## Replacing a slow connection

BBR paces single connections far below their link (findings 9 and 12 to 15 of [the promise check](independent-promise-check.md)).

| Step | Measurement |
| --- | --- |
| 4ee9301: downloads get the uploads' timeout of twice the expected time | 40 sites on 400 Mbit/s with an MTU of 60,000, three alternating runs: the longest download of a run fell from 7.4 to 12.3 s to 6.2 to 8.4 s. At 200 Mbit/s, one site was still cut off, because it reported the paced rate before its timeout. |
| 170ced2: replace at half the previous rate, and restore that rate | A connection throttled to 0.7 of 10 Mbit/s: rounds with an exclusion fell from 24 of 26 to 0 of 27. A steady 2 Mbit/s link replaced none, with unchanged rounds. |
| 170ced2: reset an abandoned download | aiohttp releases an incomplete response with `should_close=False`, so it kept receiving 0.3 to 0.4 MB. Now 0.01 MB. |

Hiding the low rate until the old timeout was rejected: for a 2 Mbps site that is the whole window, so the leader would await a failed link until the deadline.
A process's first download has no previous rate, and is never replaced. Restoring the rate doubles the time until a real slowdown is reported,
from 5 to 10 s, which contributes to finding 16.

The alliance's intervals were 469 and 465 s at 097f753 (18 cores of a loaded machine), against 458 and 456 s at 9fcb9f8 (20 cores), one run each. Its 2 Mbps sites wrote
0.4 to 0.8 more bits for each parameter, which fits the repeated probes of sites that missed an upload. The runs do not separate these changes from the load.

## Left as it is

- A link reset costs a site about 1 s of handshakes whatever the scale, so scaled intervals vary
  more than full-size ones.
- Control messages have their own connection, which shares a site's full link fairly with a transfer,
  but has no priority over it.

## Slack, announcements and the reserve in 0.4.0

A site's **slack** is the time until the deadline, minus the time that its remaining transfers need at those rates. A
link is **slow** if downloading the whole model and uploading an update together take more than a third of the upload
window. For 20M float32 parameters and 600 s rounds, 2 Mbps is slow, and 20 Mbps down with 5 Mbps up is not.

- It **announces** each sample during the previous round, so that they can download the current version early and then
  need only one delta. It can delay an attempt for such a download, but by no more than one `round_seconds` from the
  announcement.

Narrow uploads and coarse deltas cost accuracy, and latency or a busy machine can make a fast link look slow. So both
require a link that is **proven slow**, which means slow even at an upper bound of its rates.

The leader waits for each site as long as its own link leaves it time. Once a site's slack is negative even at its peak
rates, the leader stops waiting, but still counts an upload that arrives while another site is awaited. The upload
window leaves a reserve of the round for unmasking. Half of that reserve can go to sites that a failover delayed, or to
all sites if the attempt would otherwise abort.
