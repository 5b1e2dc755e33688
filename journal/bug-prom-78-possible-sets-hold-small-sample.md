# PROM-78: possible sets hold most uploads of a small sample

**Found by** an independent test, run by a model, of the retry rule.

**Symptom.** After an unrelated replacement, nodes held 10 of 11 early uploads. A replica's loss then dropped those of two sites that had left. None was confirmed as committed.

**Cause.** Up to 60 sites, the leader defers every participant outside any possible set.

**Open.** Two prototypes ran on 100 simulated histories with a dropout in 70% of the rounds, and then a scaled or quantized replacement. Neither was added.

| Prototype | Sites | Mean held uploads before, after | Histories that leak before, after |
| --- | --- | --- | --- |
| Keep equality reachable only for the first two possible sets, and those without spare sites | 12 | 7.4, 7.4 | 0, 0 |
| Stop deferring near half of the sample | 12 | 7.4, 5.0 | 0, 0 |
| | 9 | 6.3, 3.5 | 10, 13 |

**Test.** `test_possible_sets_defer_at_most_half_of_a_small_sample`.
