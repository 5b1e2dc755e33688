# SEC-11: the retry rule forgot sums

**Found by** reading the documents against the requirements, by a model. An independent test of the operator's tools added a replacement that is
repeated after `recover --version`.

**Cause.** The state evicted its 17th set. A restore, a recovery and an upgrade kept only some sets, and any operator's `retry allow`
cleared all.

**Fix.** Nothing is evicted: a full list permits only equal sets. Sites report their sets with their keys, which covers what a backup or a
disk lacks, and the versions that repeat lost ones. Sets of an upgraded state get their records. A waiver names its sets and its base.
Sites find a replacement that nearly equals an earlier model by [a sketch](retry-design.md#which-bases-are-equal). The first sketch sampled
positions modulo a tensor's size, so an independent test of the sites (`sites/grown_model_exposes_site`) got an update to 2.7e-5 after
appending 1% of rows. Positions no longer depend on the size, and that case passes.

**Open:** a replacement that renames tensors has no bucket in common with its original. No sketch
recognizes every model that computes the same function. A restore also loses the sums that no site has recorded, and
[repeated versions beyond those records](bug-sec-41-diverged-set-demotes-true-one.md) count as new. So does a rounded copy if an adjacent step is below twice
the rounding error: an independent test (`retry/small_step_hides_rounded_copy`) got an update to 0.6% that way. A tolerance of 2^-8 of the norm
would make consecutive versions similar. Each has an expected failure.

**Open: removed rows.** An independent test (`record4-removed-row-exposes-site`) removed row 4,000 of 5,000, which shifts every later value,
and got a site's update. [Cropping](bug-sec-47-sketch-misses-trained-values.md) would need the earlier model, which a site does not keep. A sketch
without positions was tried on that table: 64 sums of sin(w x + p) over all values, with random w and p. A match needs a distance below 0.5 steps.

| Deviation of w | One removed row, in steps | 20 removed rows |
| --- | --- | --- |
| 1 | 83 | 1,715 |
| 10 | 2.5 | 41 |
| 100 | 0.21 | 1.8 |

It works only with far fewer removed than trained rows, and with a frequency above the inverse of a step, which is unknown when the first
model is sketched. It was not added.

**Test.** `test_no_set_is_forgotten_when_the_state_is_full`, `test_leader_learns_a_forgotten_sum_from_the_sites`,
`test_waiver_needs_the_authority_and_clears_only_its_own_sets_and_base` and `tests/protocol/test_reported_sums.py`.
Both cases of `test_nearly_equal_replacement_counts_the_sums_on_its_original` fail on the code before the sketches.
`test_model_with_moved_values_is_similar_to_its_original` is an expected failure.

**Cost.** After a restore, a federation with fewer than `min_survivors` + 2 live sites waits for each survivor of the lost version. Sites
hold no record of sums from before release 0.3.0.
