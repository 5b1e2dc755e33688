# HANG-94: training stalled although a permitted survivor set existed

**Found by** an independent test, run by a model, that checked clients' records against the promises.

**Symptom.** After repeated reverts with different absent sites, every attempt aborted with `retry_rule`. Stopping one more site let the round publish.

**Cause.** The search removes only deferred sites. Their selection ignored `min_survivors` and combinations of sums.

**Fix.** If those sites yield no set, the leader defers up to 60 more, at random. It also does so in every second retry after a `retry_rule` abort, which covers dropouts during training.
Among 438 random feasible cases with 8 to 16 sites, the misses fell from 4 to 0.

**Cost.** Such a round holds up to 60 more uploads and searches twice. A dropout during training can still cost an attempt. Beyond 10 deferred sites the search is greedy, so it is not proven complete.

**Tests.** `test_search_extends_beyond_the_covering_sites` and `test_retry_covers_a_failing_site_that_a_combination_of_sums_isolates`.
