# Long trainers beside slow links

## Problem

A measured plan needs every report, and a 2 Mbps upload needs 205 s of the 570 s window. The report deadline was therefore at
about 300 s, and every later trainer was left out. Release 0.3.0 counted a trainer until its own upload no longer fitted, which is
about 560 s on a fast link. The sites that train longest have the most records.

No choice of a deadline can count both kinds. A slow upload must start by 365 s, so its encoding cannot depend on a report that
comes at 500 s. Either the encoding is a prediction, or the round takes training time plus upload time.

## Design

1. **An early plan.** If the wait costs more than wider uploads, the leader commits a plan and limits during the report phase. Both come from
   the sums of *earlier attempts*. Reports are committed in batches, and a site whose report is committed uploads at once, masking with all participants.
2. **The small sums verify it.** They open once each, after the last report, over the sets that they would have had anyway.
   If the limits or the plan do not fit, the attempt aborts before its trailer opens.
3. **Every trainer is awaited** while its own link leaves it time.
4. **Deferral,** if there is no early plan: in the first round, after a wrong forecast, or under the retry rule. If the last report leaves another site too little
   time, the attempt ends before any sum. The next one repeats the sample, whose sites hold their results, so it takes only the uploads' time.

### Privacy

| Promise | Why it holds |
| --- | --- |
| Sites gain no behavior | `participant.py` and `site/` are unchanged. A site never saw the small sums, so a lying coordinator could always send limits and a plan right after a report. |
| No mask is reused | A run has one plan, and a site encodes once. A mismatch or a deferral is an ordinary abort, and the retry has new keys. |
| No sum over a subgroup | The early uploaders form no set: no sum is opened before the last report. A run still opens one size sum, one bound sum and one survivor set. |
| No difference isolates late sites | They are in all three sums. The sets differ by outliers and dropouts, as before. |
| One list of limits | A site answers the early limits only. Measured ones are never sent in that run, so the coordinator gets one threshold an attempt, as before. |
| P3 | A participant outside the survivor set has its mask key opened, and never its self-mask secret. An outlier or a late trainer is now such a dropout. The reports' shares use the other key. |
| A repeated sample | Only an attempt that opened no sum is repeated, and the simulation's checker requires that. A mismatch has opened small sums, so its retry draws a new sample. |
| Transfer sizes | They depend on links and on earlier sums. Whether a plan is early depends on the times of the reports, which nodes see anyway, and is common to all sites. |

One member check changed. A statement's `participants` had to equal the bound set; now they must hold it, and it must hold the survivors.
The self-mask shares still bind the masking set and the plan. The forecast keeps the last bounds in the state record, within 5%; the plan there already gave them within 3%.

A participant that never reports counts as a dropout of the masking set. The survivor set must be admissible as before, so the proof in
`docs/parameters.md` applies unchanged; release 0.3.0 masked in this way.

### Accuracy and outliers

- **Overflow.** `find_plan_error` checks the measured bound against each width, with the worst noise of the bound set. Survivors are a subset of it, because a
  checkpoint is refused unless its sites are committed reporters, and the limits phase keeps every committed site.
- **Floor.** The same function runs the decoder's own check on the bound sum's lower bound. The trailer's check against the survivors stays.
- **Outliers, late or early.** Every site applies the previous limits before it uploads. The size sum includes the sites that withdrew, and gives this round's limits.
  The attempt continues only if no occupied bin lies between the two, so the result equals that of the measured limits. A diverged site costs no attempt.
- **Durability.** A site may vanish once its upload is committed, so its report must survive a failover. That is why it gets the plan only after its batch is committed.

## Options and measurements

`python -m benchmarks.long_trainers`: the deterministic simulation with 20 sites on the alliance's links, model and links divided by 38. Training is linear in the records, from 10 s
to the stated time. Cells are the fourth round's seconds and its counted sites; the column for `3cdbf7b0` has the third round. The runs are seeded, so each ran once.

| Longest training; slow links at | 3f62261 | Barrier (98b47d9) | Deferral only (`3cdbf7b0`) | **Early plan** |
| --- | --- | --- | --- | --- |
| 60 s; any sites (main job) | 474, 20 | 407, 20 | | **408, 20** |
| 180 s; small sites | 404, 20 | 399, 20 | | **380, 20** |
| 300 s; small sites | 403, 20 | 510, 19 | 519, 20 | **383, 20** |
| 500 s; small sites | 502, 20 | 510, 18 | 722, 20 | **501, 20** |
| 500 s; small sites, uniform records | 502, 20 | 537, 14 | 712, 20 | **501, 20** |
| 550 s; small sites | 552, 20 | 510, 18 | | **552, 20** |
| 500 s; any sites | 449, 19 | 509, 18 | | **449, 19** |
| 500 s; the largest sites | 449, 18 | 407, 18 | | **453, 18** |

The sites that the last two rows lose cannot train and upload on their own links in 570 s.

- **Each change's own gain.** Waiting for each site's own link, with deferral, counts the sites: 20 instead of 14 to 19. The early plan saves the time: 136 to 221 s a round.
- **A deadline from each site's own link, without deferral,** is worse than either. The other uploads no longer fit, and the attempt aborts for too few survivors: 766 to 807 s.
- **The first round is slower than in 0.3.0:** 711 to 772 s in the rows of 500 and 550 s with small slow sites, against 502 to 672 s. It has no forecast. 0.3.0 calibrated on its early reporters, and checked the result afterward.
- **Real processes,** `alliance-long-trainers-small.toml` on a machine with twice as much load as cores, once each. Versions 2 to 4 took 52, 55 and 55 s and cut off 0, 0 and 2 sites, with a leader killed in each of the last two.
  3f62261 took 52, 55 and 58 s and cut off 1, 2 and 1, with one kill. The samples differ. The two sites had 5 Mbps uplinks and trained for 38 and 46 s of 54. A later run, at `7ceec108`, took 52, 57 and 55 s and cut off none.
- **Bits.** An early plan took 24 bits instead of 20 at a slow site in the second round, and 23 later. 3f62261 took 27.
- **The forecast on real training.** The forecaster's bounds, with 20 of 80 sites and 12 rounds from its initial model, stayed within the margins in 11 of 11 rounds. They fell by at most 1.5 bits, and grew by at most 0.75.

### Rejected without a build

| Option | Reason |
| --- | --- |
| A plan from the early reporters, with allotments for late sites | Its small sums are over a subgroup of the survivors, and their difference from the trailer estimates a lone late site's count in every round. They cannot open at all while a third of the sample trains. A late site that exceeds its allotment must say so, which makes the plan a probe. |
| Early vectors that nodes only stage, with trailers after the plan | An outlier could be left out afterward. But nothing is committed for 500 s, so the loss of a node near the end loses a third of the uploads, and nodes stage 38 GB. |
| Further bit planes after a mismatch | It would save the retry, but needs a second upload layout, and a slow link has no time left for them after the last trainer. |
| A second plan with new masks within the attempt | A slow upload cannot be repeated before the deadline, so it is a retry under another name. |
| Repeating the sample after a mismatch | Two size sums over nearly the same set give the bins of the sites that left in between. |

## When to plan early

[early-plan-as-last-resort.md](early-plan-as-last-resort.md) has replaced these rules.

An early plan costs 2 to 6 bits, or 20 to 60 s at 2 Mbps, and an attempt if it does not fit. The main job must not use it. `report_timing.py` has the rules.

| Rule | Why |
| --- | --- |
| The last round would have been 15 s faster with one | A job's training times persist. |
| This round will be, if the awaited sites train as long as the last round's | The first version only compared the wait so far with the cost of the bits. That is the worst case of ski rental: with trainers of 180 s, it planned just before the last report, and took 408 and 426 s instead of 352 and 379 s. |
| Once they train longer than that, the wait so far exceeds the cost of the bits | Nothing predicts them any more. |
| The reporters' uploads would otherwise run out of time | It first fired at the report deadline, and then widened the upload of the only awaited site, which missed the round. |
| Never if the bits would cost a site that a measured plan counts | A 1.3 Mbps link has no time for them. |

### What the independent review found

A model that had written none of this compared rounds with 3f62261, and fuzzed the accuracy. Each of these finds has a test now.

| Find | Fix |
| --- | --- |
| An abort in the report phase of an early retry raised `KeyError` in every leader. | Only reporters count as late uploads. |
| A restart during the limits phase removed a committed site from the bound set. | A commit makes the answer final. |
| A hung trainer beside a 1.5 Mbps link deferred every round: 853 s instead of 570 s. | The wait for a site that never reports counts as a cost. |
| Updates that jump in every round mismatched in nearly every round, because the retry's cached results agreed with the forecast. | Only a round's first bound sum judges the forecast. A single jump now also costs the next round a deferral. |
| That retry waited a whole window for the same hung trainer. | It waits until the report deadline. |
| A failover just before the upload deadline lost a trainer that ended during it. | Under an early plan, its extension covers reports too. |

Two finds remain.

- **A mismatch loses a site that has uploaded and then vanished,** as any abort does. 0.3.0 published after a tenfold growth or a hundredfold fall, where an early plan tolerates 3 to 11 times. The same tolerance
  would take its 7 bits, which cost the slow sites that train longest in every round instead. Such a site is told `stored`, and `committed` only once the plan is verified.
- **A site with under 1.25 times its upload's duration left at its report causes no deferral,** and may then miss a first round. 0.3.0 loses it too. Deferring for it would let one barely usable link lengthen every round.

## Two related changes

**Estimates of upload time** assumed 28 bits a value. A nonnegative tensor near 0 takes 59 to 84, so a trainer that used its `context.deadline` missed every round until its site had learned a reserve.
The estimates now follow the last plan's full and narrow sizes. A first round cannot know them: a second moment starts as zeros, like a bias.

**Tensors that few sites train.** The 8 bits after repeated missed floors expired after 32 attempts. Now the trailer and the bound sum show which tensors dropouts reduce far more than the rest, and those keep up to 8 bits.
With 30 sites, 8 heads that each site trains with probability 0.1 and otherwise decays, and 10% dropouts, five periods of 32 rounds lost 2, 0, 0, 0 and 0 attempts, instead of 2, 0, 2, 1 and 2.
The mean width in the last three was 32 bits, instead of 29 to 41. The first two misses remain, because they are what shows that a model needs the bits.

## The first full-size run

`alliance-long-trainers.toml` at d9dd5fd3 deferred its first round as expected (496 and 215 s), but also its second, which had a reliable forecast.
A sample of 600 nearly always holds a site with both a slow link and a long trainer. It ends last under either plan, and later under the wider one, so the comparison
never favored an early plan. The fallback at the report deadline came too late for the slow uploads. Samples of 20 had not shown this.
The comparison now omits uploads that cannot meet the deadline from their own report. `test_site_that_no_plan_can_count_does_not_prevent_an_early_plan` fails without that.
The full size has not run again. With 600 sites, a quarter of the bytes and times, and a loaded machine, the second round then took one attempt of 144 s of 150.
It cut off 18 sites on links of 2 and 5 Mbps. By a rough estimate, about 14 cannot train and upload on their own links in time; 3f62261 was not run for comparison.
