# PROM-78: possible sets hold most uploads of a small sample

**Found by** an independent test, run by a model, of the retry rule.

**Symptom.** After an unrelated replacement, nodes held 10 of 11 early uploads. A replica's loss then dropped those of two sites that had left. None was confirmed as committed.

**Cause.** Up to 60 sites, the leader defers every participant outside any possible set.

**Open.** No fix was tried. Deferring fewer sites gives the search fewer sets, which can expose a site of a small sample.

**Test.** `test_possible_sets_defer_at_most_half_of_a_small_sample`.
