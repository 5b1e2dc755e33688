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
