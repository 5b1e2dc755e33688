# HANG-95: sites that missed the target version stop training

**Found by** an independent test, run by a model, of the retry rule.

**Symptom.** After a return to version 4, which two of seven sites had missed, the second round aborted with `retry_rule` although all sites were live.

**Cause**, from reading the code. Those sites take the next version as the origin, and report its successor's set. The leader adopted both sets, which differed by one site.

**Tried and removed**, because it exposed a site after an edit that undoes training, such as zeroed rows. It assumed that an edit moves a model in a direction that is unrelated to training, while an adjacent version lies along the step. A site rejected an origin
whose offset is mostly parallel to its own step, and longer than half of it. The original case published on real processes, after a replacement and after a revert.

The harness of `tests/site/test_edited_replacements.py` ran 100 histories of 7 sites for each cell. Steps have a common direction, and up to two sites miss runs of the 12 rounds
before the replacement. Each cell gives the histories that leak, then those that stall with every site live.

| Replacement | Before | Matches by position are only possible sets | **Parallel offsets are rejected** |
| --- | --- | --- | --- |
| Unedited | 0, 2 | 0, 0 | 0, 0 |
| Unedited, very small steps | 0, 8 | 0, 0 of 40 | 0, 0 |
| [Ordinary edits](decision-edited-replacements.md) | 0, 2 | 2, 0 | 0, 0 |
| Ordinary edits, very small steps | 10, 4 | 5, 1 of 40 | 10, 4 |
| Scaled or quantized | 31, 3 | 38, 0 | 31, 3 |

**Open** for edited and unedited models. Reporting matches by position as possible sets trades those stalls for leaks, so it was not added.
Another attempt let the leader ignore a set that sites report instead of one from a majority of at least 3. The original case still stalled, and a wrong choice exposes a site.

**Tests.** Two cases of `test_sites_that_missed_the_copied_version_do_not_stop_training` are expected failures.
`test_two_reports_of_an_adjacent_version_permit_the_equal_set` is another.
