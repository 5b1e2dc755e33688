# TEST-8: The scenario checker excused aborts without their cause

- **Found by:** A review of the tests' history, and a test at full size that passed although it cut off a live site.
- **How it showed:** The checker excused one deferral in the first round, any `missed_floor` beside any dropout, and any `retry_rule` abort in a round with an opened vector, even one that was opened later.
  It ignored aborts without a replica's fault, and sites that a version omitted.
- **Fix:** `simulation/records/causes.py` asks for the events below. Every other abort or omitted site of a planned attempt violates P6.

| Outcome | Recorded cause |
| --- | --- |
| Any | A lost majority, or dropouts, bugs and links that leave too few sites |
| `uploads_deferred` | The model's first deferral, and an upload that the scenario's links and trainers make late |
| `missed_floor` | A site dropped out after its report, and no live reporter was left out |
| `retry_rule` | An earlier attempt opened a vector. Each opened set lacks a site, or a reporter dropped out. |
| An omitted site | Its dropout, bug, or transfers beyond the window; a pending frozen part; the retry rule after an opened vector |

- **The promise check:** It counts the audit log's lines again, now that WRONG-69 is fixed. One spent budget excused every abort of a round; now the attempt's own sample must fall below `min_survivors`.
  Two other changes stay, because each needs evidence in the record: a masking superset only in a run in which an upload preceded the size sum, and 1e-4 only with a slow site in the sample or the next one. P3 remains inferred there.
- **Cost:** A scenario that meets a known issue, such as `early_plan_mismatch` or PROM-96, now exits with 1. `benchmarks/separate_machines` records no link limits, so it excuses no slow site.
- **Test:** `tests/simulation/test_checker.py` omits a live site under every reason, and removes each abort's cause.

## The first fix excused sites in advance

- **Found by:** An independent check of that fix, which edited the history of a real run.
- **How it showed:** Six sites at 1 Mbps needed 16 s of a 24 s window, yet attempt 1 was marked infeasible and every site as slow. Three edits of that attempt passed: an omitted site, `too_few_survivors` and a deferral.
  In version 1 of `alliance.toml`, all 240 slow sites could be cut off. The labels `retry_rule` and `frozen_part_pending` were taken on trust.
- **Cause:** The plan charged a 32-bit download inside the attempt, although sites prefetch it, and uploads of 24 or 32 bits.
- **Fix:** Sites record the bytes left in their heartbeats (`TransferMeasured`), and `records/site_durations.py` adds up each site's own download, training and upload. This replaces the rows above as follows.

| Outcome | Recorded cause |
| --- | --- |
| A slow site | Those durations exceed the window. An unfinished transfer is projected at the link's rate. The retry of a deferral may omit a site that was slow in the deferred attempt. |
| Too few sites | Slow sites take the count below `min_survivors`; or the scheduled dropouts and bugs leave too few, and one of them has occurred |
| `uploads_deferred` | The measured wait for the last trainer, plus a timely site's upload, exceeds the window |
| `frozen_part_pending` | The site's heartbeats had not reported the part a liveness timeout before the opening |
| The exclusion `retry_rule` | The survivors repeat an earlier set; or the site had failed in the round; or it was in every opened set, and the difference stays within a quarter of the sample (3 to 60 sites) or `min_organizations` |

- **Options:** The instant at which training ended would excuse a leader that starts it late, so durations count. Unlimited measured durations would excuse a stalled node, so a transfer counts up to twice its link's time,
  and not beyond the start of a replica's fault. The link's time alone would blame the leader for resets and load: uploads in `alliance-small.toml` took up to 22.4 s instead of 20.
- **Wrong guess:** A trainer of 24 s that began in a deferred attempt and ended in its retry counted as a reused result. A run with unusable links showed that false violation.
- **Result:** All six edits are reported. In version 1 of `alliance-small.toml` the slowest site needs 36.5 of 52 s, so none is excused.
- **Limits:** An abort because slow sites leave too few organizations or ring neighbors is reported as a violation. The scheduled dropouts still decide feasibility once the first has occurred.
- **Cost:** 3,200 more events in the 13,100 of `alliance-small.toml`.
- **Test:** `UNEXPLAINED_OMISSIONS`, the retry cases and their allowed counterparts in `tests/simulation/test_checker.py`.
- **Undone:** An excuse for an upload that began in time and fell behind its link. It served runs on one shared core, but an independent check showed that it also excused
  an upload that a node stalled, one that the leader started late, and a complete one.
