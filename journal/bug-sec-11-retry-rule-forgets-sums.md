# SEC-11: the retry rule forgot sums

**Found by** reading the documents against the requirements, by a model. An independent test of the operator's tools added a replacement that is
repeated after `recover --version`.

**Cause.** The state evicted its 17th set. A restore, a recovery and an upgrade kept only some sets, and any operator's `retry allow`
cleared all.

**Fix.** Nothing is evicted: a full list permits only equal sets. Sites report their sets with their keys, which covers what a backup or a
disk lacks, and the versions that repeat lost ones. Sets of an upgraded state get their records. A waiver names its sets and its base.
Sites find a replacement that nearly equals an earlier model by [a sketch](retry-design.md#which-bases-are-equal). The first sketch sampled
positions modulo a tensor's size, so an independent test of the sites got an update to 2.7e-5 after
appending 1% of rows. Positions no longer depend on the size, and that case passes.

**Edits that the sketch missed.** A replacement that renames tensors had no bucket in common with its original. Neither was a rounded copy similar if an
adjacent step was below twice the rounding error: an independent test got an update to 0.6% that way. Another, run by a model,
got updates in the second round after an appended column, and from an extended model of zeros.
[Possible sets and origins](decision-edited-replacements.md) close these and the next case, on real processes too. The retry after a scale abort now
[calibrates](bug-hang-89-retry-calibration-readmits-outlier.md).

**Open.** With fewer than `min_survivors` + 3 sites, an edit of nearly every value can still expose a site; the decision has the attempts and a proof.
A restore also loses the sums that no site has recorded, of which no copy exists. [Repeated versions beyond those records](bug-sec-41-diverged-set-demotes-true-one.md)
count as new: the leader's inference from equal survivors covered them, but caused SEC-41 and HANG-66, and was deleted.
An edited copy of such a version, or of one from before 0.3.0, had no possible sets. The leader now
supplies those of the last 64 versions, which covers the first round if sites can be spared.
That test's own case still failed in one of two runs. If one of its 9 sites also misses the newest version, only a set of 5 would be safe for both sums, and `min_survivors` is 6.
Only recognizing the original helps there. The leader could compare the stored models; see the prototypes below.
`test_edit_without_records_exposes_no_site_that_also_missed_the_newest_version` is its expected failure.

**A restore to a head that an edited copy replaced.** The copy's sums were only possible sets. Sites now report them as binding, and take the copy as the head's origin.
On real processes with 5 sites, an update followed to 4e-6; now the round waits for the missing site. `test_restored_head_waits_only_while_it_repeats_its_edited_copy` shows it.
The table counts simulated histories of 5 sites, 100 for each row, with a dropout in half of the 4 rounds after the restore.

| The lost replacement | Leak before, after | Rounds that wait before, after |
| --- | --- | --- |
| The head with renamed or moved values | 92, 0 | 1, 159 |
| The head with any ordinary edit, noise included | 84, 23 | 18, 118 |
| An older version with any ordinary edit | 14, 14 | 1, 1 |
| Unrelated | 0, 0 | 1, 1 |

One history in each of the first two rows now stalls with every site live, until `secagg retry allow`. That of the first row was checked, and leaked before.

**Prototypes for the open parts**, in the same harness. None was added, and none stalled a history.

| Part | Prototype | Histories that leak before, after | Why it was not added |
| --- | --- | --- | --- |
| Later rounds on moved values | Keep the possible sets for 4 rounds | Random trainer: 80, 83 of 100 at 5 sites, and 1, 0 at 9. A site that stays absent: 44, 21 of 50 at 9. | It is worse at 5 sites, leaves out 80% more live sites at 9, and needs a counter in the state. |
| | If no step matches, take the successor of a related origin | Random trainer: 80, 73, and 1, 0. Absent site: 44, 39. | Most leaks remain, and twice as many rounds wait at 5 sites. |
| Edits of versions without records | Build records from the stored versions, as a leader could | 92, 1 of 100 at 5 sites, and 5, 0 at 9 | It works, but is not small: the leader would have to fetch and sketch each stored model before the round. The prototype gave those records to the sites' code. It remains the fix to build. |

For the absent site, a leak is a close set at the same number of rounds after the copied version, although the two models differ by the dropout.

**Removed rows.** An independent test removed row 4,000 of 5,000, which shifts every later value,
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
`test_model_with_moved_values_is_similar_to_its_original` was an expected failure. `tests/site/test_edited_replacements.py` covers the edits. Its four marked tests, a case of `test_leader_learns_a_forgotten_sum_from_the_sites`, and
`test_rule_follows_a_repeated_version_beyond_the_records_of_the_sites`, are the expected failures of the open parts.

**Cost.** After a restore, a federation with fewer than `min_survivors` + 2 live sites waits for each survivor of the lost version. Sites
hold no record of sums from before release 0.3.0.
