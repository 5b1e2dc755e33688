# SEC-55: reverts after an edit that keeps the layout expose a site

Fixed in the simulated samples that have `min_survivors` + 3 sites. Open for smaller ones.

**Found by** an independent test, run by a model, of SEC-51's fix.

**Symptom.** After a replacement with 30% of the rows reset, eight sequences of reverts and edits, each with one dropout among 9 or 16 sites, gave that site's update in the other rows.

**Cause.** No site has a record of a head that was replaced or reverted, so no origin links it to its edited copies. Sets on an equal layout were possible only through such a link,
or under a revert to exactly the replaced version.

**Fix.** Two conditions are gone.

1. While a site's records show any replacement, the sets of all records are possible, the nearest model first, whatever their layout.
2. A revert is ranked like a replacement if any related model has an origin, whichever version that model replaced.

Without a replacement no record has an origin or another layout, so neither applies.

**Measurements.** `generate_steps` of `tests/site/test_edit_sequences.py` made the histories, each seed with a `dropout_probability` of 0 and of 0.25. None stalled with every site live.

| Seeds | Rule | Leaks, 5 sites | Rounds that wait, 5 sites | Leaks, 9 sites | Live sites left out, 9 sites |
| --- | --- | --- | --- | --- | --- |
| 0 to 99 (200 histories) | Before | 22 | 124 | 10 | 426 |
| | Change 1 | 15 | 123 | 0 | 789 |
| | Both | 2 | 170 | | |
| 100 to 399 (600 histories) | Before | 79 | 393 | 43 | 1,393 |
| | Both | 22 | 482 | 0 | 2,406 |

Change 1 alone still leaked at 9 sites with seed 191.

**A regression.** An independent test, run by a model, showed that change 2 stopped training after a plain revert, in a federation of 7 that once had an edit.
The revert's base took its own model as origin, and two sites then met HANG-95. A site that has a record of the revert's model now requires, as before, that the edit replaced that
version. `tests/site/test_revert_after_edit.py` shows it, and the leaks of seeds 100 to 399 stay at 22 and 0. A site without that record still estimates an origin.

**Still open.** A sample without spare sites cannot differ from a possible set, so only an origin protects it. Change 2 was the attempt to find more origins.
A base has one origin, and an unsigned base mostly gets it through its predecessor, so a branch that runs into an edited copy later has none.
Making every set binding [stalls 99 of 100 histories](decision-edited-replacements.md) at this size.

**Cost.** Until the records with an origin are older than 256 bases, a revert, restore or repeated version can leave out more sites, and a small federation waits more often for an absent site.
More reverts have an estimated origin, so HANG-95 and HANG-96 may apply to them. The histories have at most one dropout in a round and no tiny steps, so they do not measure that.

**Tests.** `tests/site/test_edit_sequences.py`. Its `test_edit_and_reverts_expose_no_site_of_a_small_federation` is expected to fail.
