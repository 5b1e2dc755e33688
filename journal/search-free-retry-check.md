# A retry check without a search

This replaces the designs in `retry-rule.md` and `retry-design.md`.

## Problem

Release 0.3.0 compared models by sketches, tracked trailers, tested the span of all known sets by a
singular value decomposition, and held uploads while it searched for a permitted subset. It still
leaked after edited replacements (SEC-11, SEC-55), stopped healthy federations (HANG-95, HANG-96,
HANG-99), and lost held uploads with a node (PROM-78). It also protected little: with a deterministic
trainer, two consecutive rounds give a dropout's update with a cosine of 0.90 to 1.00 anyway.

## Options

Percentages of 100 simulated histories with a revert and a second job: histories that isolate one
or two sites on equal models / refused attempts / excluded live sites.

| Rule | 4 sites | 8 | 40 | 600 of 2,400 |
| --- | --- | --- | --- | --- |
| Check against all sets ever opened | 0/16/4 | 0/27/4 | 0/6/2 | 0/0/0 |
| Check against the last 8 | 0/16/4 | 11/26/4 | 72/0/1 | 0/0/0 |
| Permanent groups | 0/17/0 | 0/33/0 | 0/3/10 | 0/24/16 |
| **One round's vectors only** | 100/1/0 | 100/2/0 | 100/0/1 | 0/0/0 |

The first and third stall after one permanent departure among 4 or 8 sites, and the first reaches
full rank near round 2,400 of the main job. No rule makes a small federation both safe and live. So
the check covers one round, and the commands that repeat a model need a signed acceptance.

## The leader's choice

| Option | Why not |
| --- | --- |
| Hold uploads and decide last (0.3.0) | The size sum and the bound sum precede the uploads, and would hold the sites that are left out. |
| Exclude with the participant list | The leader does not yet know who fails to train or withdraws with `result_changed`. Each would cost another attempt. |
| Always exclude a quarter if sites are spare | It omits healthy sites when the opened set is available, which discloses nothing new. |
| **Choose among the reporters** | The sites that are left out have trained in vain. |

The leader takes the larger of a new set and the latest opened set that is available. It prefers a
set that stays permitted without the sites that have failed after their reports. Random schedules
showed why: a persistent outlier kept being counted as an added site, and later two outliers took
turns while only the last attempt's failures were remembered. One accumulated set of failed sites
was worse: once it held a site that had recovered, no option tolerated it, and about 4% of the
schedules stalled. The last four attempts' failures are now ranked by age. A new set removes sites in one greedy
pass, new organizations first. On 3,600 random choices among 3 to 11 sites, it found a set whenever
any subset was permitted (`tests/protocol/test_retry_rule.py`).

The old search spent every spare site on a larger difference, because it decided after the uploads.
Now dropouts follow the decision, so only half of the spare sites go: 7 of 40 instead of 10 with
`min_survivors = 27`. The main job's 60 are unchanged.

## What it gives up

- A site that fails after its report can cost a retry one more attempt. Held uploads absorbed that.
- The check is sufficient, not necessary. Only sites that were in every opened set can be removed,
  so each further opened vector uses up spare sites, until only repetitions remain.
- Trailers are not tracked. Requiring the same result after a trailer would not have closed SEC-54:
  the site would withdraw, and the two totals would give its count exactly. It is closed in the
  trailer instead, whose magnitudes have fresh private noise.
