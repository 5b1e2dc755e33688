# What separates a round on slow links from its floor

## Problem

The first full-size run took 463 s with 32 live sites cut off, against a goal of 410 s, and the degraded scenario took 533 s against 490.
The question was which seconds belong to the links, which to the product, and which to an overloaded machine.
The method was the history of each run: the times at which the last sites read the version, began their upload and ended it.

## The 32 sites

**Wrong guess:** the leader's kill at 97% had cut off slow sites. They were of all link classes, and were lost in the shares phase, three minutes before the kill.
The whole simulation was getting about 6 cores. A healthy replica was judged degraded, its third of the sites moved at once, and their handshakes
timed out for longer than their leases. A node that moves its share of the bytes is no longer judged so.

A repeat at 3d1cebe on 12 cores, which smaller runs shared, took 391 and 409 s and cut off nobody.
The floor is 380 s: 32 bits at 10 s each, and 60 s of training.

Considered and not built: awaiting such sites for as long as the slow sites are still downloading, which is about 110 s and costs the round nothing.
It would compress the fast uploads into the remaining time, in just the rounds in which a node is missing.

## Repeats after a node's loss

A mirror held only the prefix that a site could not send again by the expected end, at its mean rate. So the sites of a lost node all
aimed at that end. On steady links they met it (379 s, against 380 s for the last trainer). On varying links one ended at 530 s, and the next upload at 504 s.
Narrow uploads are now mirrored whole. Most of each was mirrored by its end anyway; the rest is about 0.4 GB a round, by estimate.
The gain was not isolated in a run, because the varying links move a round by more than it.

## The floor of the degraded scenario

The last site is one of about 17 whose rate varies between 0.6 and 1.0 of 1.9 Mbps. A simulation of those links and their training times alone,
with no coordinator, gave these seconds for the worse of two rounds (1,000 pairs):

| Bits, delta plus base part | 5th percentile | Median | 95th | Within 490 s |
| --- | --- | --- | --- | --- |
| **32, as now** | 482 | 504 | 534 | 17% |
| 31 | 468 | 489 | 520 | 51% |
| 30 | 455 | 476 | 506 | 80% |

The product adds about 6 s, so the goal needs 2 bits less. None of these was built:

| Option | Gain, bits | Why not |
| --- | --- | --- |
| A range coder for the delta | 0.08, measured: 12.23 bits against an entropy of 12.15 | Too small |
| Budget the noise and the delta's rounding jointly, not each at its maximum | 0.15, calculated | It spends the accuracy floor's margin. |
| More dropped bits for the varying links, fewer for the steady ones | 0.8, calculated | A probe shows a varying link near its peak, and one such site with 2 more bits loses more than the gain. |
| More dropped bits for sites that train longer | About 1, estimated | The size of an upload would depend on the site's weight. |

## The forecaster

Its floor is 237 s (17.7 bits and 60 s). At full size on 12 cores it took 333 and 312 s. Training 600 sites saturated the cores: the
keys and shares phases took 26 to 29 s, and sites that train for 16 to 28 s began their uploads after 140 to 170 s. With a quarter of
the sample, bytes and times, the same versions took 4 x 69.7 and 4 x 65.1 s, although that smaller model needs 21.5 bits.
With so few bits, the 5 Mbps class at full width is nearly as slow as the 2 Mbps class, and in both runs its repeats were the last uploads of version 3.

## Bytes to sites

Version 4 sends 28 to 30 GB, against a goal of 25, and is not a steady round: 42% of its sites are sampled for the first time and need the whole model.
In 24 scaled versions, the bytes fell until version 12, and then stayed between 21.1 and 25.3 GB, with a mean of 23.2.
