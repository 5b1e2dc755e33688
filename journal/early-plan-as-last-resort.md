# An early plan as a last resort

## Problem

[long-trainers.md](long-trainers.md) planned early whenever that was 15 s faster, or had been in the last round. One slow download therefore put the main job under early plans for the following rounds.
Each is a guess that can cost the attempt, and with it the uploads of sites that have left (LOSS-92, PROM-89, PROM-90). Deferrals fired on a margin of a few percent (PROM-108).

## Design

If the wait for a trainer makes another upload late, the remedies are tried in the order of their risk.

1. **The extended deadline,** which failovers had already: half of the publication's reserve. It is committed, so a successor grants it too.
2. **An early plan,** only if the attempt would otherwise be deferred at the time at which an awaited site is expected to report. Both decisions call `list_late_uploads`, so they cannot disagree.
3. **A deferral,** without a reliable forecast.

A site is expected at the end of its download plus the last round's longest training. That time now excludes downloads, so a slow replica says nothing about the next round.

| The leader plans early | Why then |
| --- | --- |
| When a trainer has used a third of the last round's longest training, if that was too long for a measured plan | The round then still ends with that trainer. If the long trainers are gone, nothing happens. |
| After three quarters of the time that a measured plan can wait, if a site is expected too late or has outlasted every prediction | The last quarter pays for wider margins. Short uploads need less, and wait longer. |
| At the last moment at which wider uploads fit, if a trainer would be too late at 1.25 times the prediction | Otherwise a hung trainer beside trainers of 300 s costs a deferral. |

**Margins.** The default plan is as before, but uploads every small tensor, and gives it the accuracy of a nonnegative one if the predicted change can end its last negative value.
Seven extensions follow, each kept only if no upload becomes late and a round with a recurring long trainer becomes no longer: up to 6 more bits of growth, 4 of decline, and new tensors and signs for large tensors.
An awaited site is assumed to train as long as the longest trainer, so slow links with long trainers get no extension.

## Measurements

`python -m benchmarks.long_trainers`, seeded. Seconds of rounds 2 to 4, and the counted sites of 20, which are equal in both columns. First rounds are unchanged.

| Longest training; slow links at | Before | After | Sites |
| --- | --- | --- | --- |
| 60 s; any sites (main job) | 349, 407, 407 | 349, 407, 407 | 20 |
| 180 s; small sites | 352, 396, 379 | 398, 398, 398 | 20 |
| 300 s; small sites | 356, 396, 383 | 551, 556, 518 | 20 |
| 500 s; any sites | 445, 447, 447 | 444, 444, 444 | 19 |
| 500 s; small sites | 502, 502, 501 | 502, 502, 502 | 20 |
| 500 s; the largest sites | 572, 445, 445 | 573, 477, 554 | 18 |
| 500 s; small sites, uniform records | 502, 501, 501 | 501, 502, 502 | 20 |
| 550 s; small sites | 552, 552, 552 | 552, 552, 552 | 20 |

## What remains of K6, and why

A slow upload of 205 s must start before a report at 500 s, so its step and width are chosen without that report, and without any sum of this round: a sum over the early reporters would be one over a subgroup.
If its site then leaves, its w bits a value are all that will ever exist. The floor needs about 20 of them at whatever scale the round turns out to have. Masked words add only under one common step,
so w bits serve a range of scales of 2^(w - 20) and no more. Counting the long trainer, the slow link and the site that left, at any scale and in one period, is therefore impossible. Only the range can be chosen.

| Option | Result |
| --- | --- |
| Wider margins from spare time | Built. The range grows from 3 to 180 times upward, and from a half to a twentieth downward, at no cost in sites. |
| No early plans, only deferrals | Loses no upload, but every round with such trainers takes two attempts and 712 to 722 s ([measured earlier](long-trainers.md)), beyond the period. |
| High words from the remaining sites after a mismatch | Not built. The departed site's own value has wrapped if it shared the jump, a fall needs low bits instead, and the words would be a sum over a subgroup. |
| Each site picks its own exponent, in a ring modulo 2^w - 1, where scaling is a rotation | Not built. The sum decodes only if all exponents lie within the spare bits of each other, so one nearly idle site would abort the round. |

## Wrong guesses

- Wider margins were expected to be free for every tensor. A nonnegative one near zero needs 58 to 62 of the 62 bits that a sum can have, so more range made its step too coarse even for unchanged updates. `keep_precision` prevents that.
- A measured plan beside a hung trainer seemed as safe as an early one. But its reports are volatile until the upload deadline, and a successor that took over just then aborted at once, in 3 of 12 simulations.
  It now collects them again, and a phase that starts after that deadline gets half of the remaining time.
- A nonnegative base was taken as a sign of a nonnegative tensor. An initial model of zeros then tripled the uploads of its first retry. The forecast now remembers which tensors all sites have returned as nonnegative.
