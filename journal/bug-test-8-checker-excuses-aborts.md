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
