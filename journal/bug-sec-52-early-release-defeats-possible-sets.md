# SEC-52: an early release defeats the possible sets

**Found by** an independent test, run by a model, of the retry rule.

**Symptom.** With 16 sites, staging space for four uploads and a scaled, renamed replacement, a late dropout's update followed with a relative error of 0.03.

**Cause.** To free space, the leader releases held uploads as if every site will upload. A possible set forbids no sum, so the round continues after the dropout.

**Fix.** If the survivors differ from a possible set by one or two sites, the leader searches again as if it had released nothing. If that set is safer, the attempt aborts
before any share is revealed, and the retry does not expect the dropout. No record says what a previous leader released, so a new one assumes that it was everything.
The original case now aborts once, and then differs by 3 sites. Always choosing the difference early was not built: it leaves out 3 sites even without a dropout.

**Cost.** Aborts, only in rounds with possible sets. A model of the planner ran 200 rounds for each cell, with space for two held uploads, sets from 16 earlier rounds,
and new random dropouts in every attempt. A leak is a difference of one or two sites from the first possible set. Every round published.

| Sites | Mean dropouts | Leaks before, after | Leaks with unlimited space | Mean aborts before, after | Most aborts before, after |
| --- | --- | --- | --- | --- | --- |
| 5 | 0.5 | 68, 64 | 69 | 0.18, 0.21 | 3, 3 |
| 9 | 0.5 | 5, 0 | 1 | 0.17, 0.29 | 1, 3 |
| 9 | 1.5 | 5, 2 | 6 | 0.55, 1.38 | 3, 13 |
| 16 | 1.5 | 3, 0 | 0 | 0.15, 0.45 | 2, 3 |
| 30 | 1.5 | 3, 0 | 0 | 0, 0.19 | 0, 2 |

The remaining leaks lack spare sites, which is SEC-11.

**Test.** `test_dropout_after_an_early_release_exposes_no_site`. Its four cases with a dropout fail without the fix.
