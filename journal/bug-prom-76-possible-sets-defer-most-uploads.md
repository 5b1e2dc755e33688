# PROM-76: possible sets deferred most uploads of a large sample

**Found by** a model's direct call of `select_deferred_sites`. It was a regression of [the possible sets](decision-edited-replacements.md).

**Symptom.** If the sample was the whole roster, nodes had to hold about 490 of 600 uploads after a replacement, which is 39 GB at 80 MB each.

**Cause.** Every participant outside any possible set was deferred, so that each equal set stayed available.

**Fix.** Beyond 60 deferred sites, that applies only to a possible set that cannot spare the sites for a difference.

The table has the deferred uploads from the planners' selection methods, for generated sets with 10% dropouts, 380 organizations and a sample of 600. Each is the maximum of 3 seeds.

| Roster | Round | 059bbd2 | Before the fix | After |
| --- | --- | --- | --- | --- |
| 2,400 | Replacement or revert | 0 | 0 | 0 |
| 600 | Replacement | 0 | 485 | 58 |
| 600 | Revert | 126 | 126 | 126 |
| 600 | Revert with possible sets | 129 | 506 | 129 |

Each selection takes under 10 ms of CPU time there. A retry on the same sample with at most 1% dropouts searches for up to 0.8 s with possible sets, against 0.5 s at 059bbd2. The fix does not change that.

**Cost.** A large round may leave out sites for a difference where an equal set would have left out fewer.

**Tests.** `test_possible_sets_defer_few_uploads_of_a_large_sample` and `test_possible_set_without_spare_sites_can_be_repeated`.
