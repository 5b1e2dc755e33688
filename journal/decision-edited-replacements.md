# The retry rule after an edited replacement

## Problem

The sketch compared values by name and position. Each edit that a test found (SEC-11, SEC-47) got a special case, and several of those caused a leak or a stall.
The aim was one conservative rule that needs no recognition of the edit.

## Options

The harness of `tests/site/test_edited_replacements.py` ran 100 histories for each cell, with the default `min_survivors`. A history has 20 rounds with a dropout in a fifth of
them, then a replacement by an edited random version, then 4 rounds with a dropout in half of them. *Ordinary* edits rename, transpose, remove, insert, reset, prune, round
or add a step of noise. *Total* edits quantize every value, or scale and rename. A history *stalls* if it cannot publish with every site live.

| Rule | Histories | 5 sites | 8 | 9 | 16 |
| --- | --- | --- | --- | --- | --- |
| The earlier sketches | Leak, ordinary | 84 | 85 | 82 | 85 |
| | Leak, total | 95 | 95 | 96 | 95 |
| Every recorded set is binding | Leak | 0 to 1 | 0 to 1 | 0 to 1 | 0 to 1 |
| | Stall, also on an unrelated model | 99 | 99 | 68 | 0 to 1 |
| **Every set as far as sites can be spared, and the origin's is binding** | Leak, ordinary | 2 | 3 | 0 | 0 |
| | Leak, total | 62 | 58 | 5 | 1 |
| | Stall | 0 | 0 | 0 | 0 |
| | Rounds of 400 that wait for the dropout, ordinary (earlier: 19, 12, 0, 0) | 168 | 103 | 0 | 0 |
| | The same on an unrelated model | 0 | 0 | 0 | 0 |
| | Live sites left out for each replacement, unrelated | 0.1 | 0.5 | 2.5 | 3.0 |

**Without recognition, no rule is safe and live below `min_survivors` + 3 sites.** Let the history hold a sum over all sites, A, and on another base one over A - {x}.
An admissible set lacks at most two sites, so it is within two of A, and is safe for the first base only if it is A. But A differs from the second set by x.
One dropout in the whole history thus forces a choice of the origin, and a wrong choice leaks. No comparison finds the origin of every model that computes the same updates.

The table was measured before the regressions below were fixed.

## Decision

Distances rank the sets, and the search for survivors meets as many as it can. An error in that ranking costs no round. One histogram without names or positions
serves for that ranking. Later rounds are matched by their steps, from which an edit cancels out.

## Tried and dropped

| Attempt | Result |
| --- | --- |
| The nearest model's set is always binding, if its sites were in the newest sum | First-round leaks after total edits fell from 38 to 27 at 5 sites. But one stopped site of 4 then stopped training on an unrelated model, and `test_absent_machines_catch_up_across_a_replacement_in_a_compacted_history` failed. |
| The L1 distance of histograms | 1,600 appended ones outweighed a step, so a second extension missed the first. |
| Comparing the sections of a sketch whose layouts agree | Without the sampled section only the statistics remained, and HANG-68's case stalled again. |

## Regressions

An independent test of this change, run by a model, found six leaks and two stalls. Their cases pass now.

| Case | Fix |
| --- | --- |
| "Extending repeated head exposes site" | An extension of the head is exempt only if the head repeats no version. |
| "Undoing replacement exposes site" | Beside records of another layout, a revert gets an origin too. |
| "Absent site exposed in second round" | The sets on other layouts are possible whenever the base may repeat a version. That covers one round after a changed step, and needs spare sites. The sampled section, which had been deleted, covered more for appended rows, so it is back with [a guard](bug-hang-84-sampled-sketch-matches-falsely.md). |
| "Unsampled site ignores repeated version" | Sites had ignored a base's predecessors, but that link crosses a revert that the site missed. They count again. |
| "Restore before replacement exposes site" | The sampled section, and the possible sets of other layouts. A small sample [waits after a renaming](bug-sec-11-retry-rule-forgets-sums.md) of the head. |
| "Fresh initialization stalls second round" | Steps are compared by position only if they start at related models. |
| "Revert to descendant loses origin" | A signed base inherits the origin of a record with its digest. |
| "Edited head waits for revoked site" | The origin's set is not binding if it has a revoked site and the replacement may copy the unrecorded head. |

The same test found that a possible set was ignored if no difference from it could have enough organizations.
The search now meets the count of sites first.

## Cost

`KeysAnswer` and the run have `possible_sets`, and the state has one flag. The histogram takes 3 ns for each value of each new base, and a record is 1 KiB larger.
With 256 records, a site ranks them in 27 ms. The round after a replacement calibrates. A small federation now waits after an edited copy as it does after a revert,
until the missing site returns or `secagg retry allow`. That includes an edited newest version, unless the edit only appends.
