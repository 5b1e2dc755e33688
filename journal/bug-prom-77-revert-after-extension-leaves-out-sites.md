# PROM-77: a revert after an earlier extension left out a quarter of the sites

**Found by** an independent test, run by a model, of the retry rule.

**Symptom.** With every site live, the seven rounds after a revert counted 9 of 12 sites.

**Cause.** An old set on another layout was possible, and differed by one site from the set that the round would repeat. Every other set needs the preferred difference.

**Fix.** Unless the base's origin is an estimate, a site omits a possible set that is too close to a vector on a similar model. Either its model is unrelated, or those two sums already break the rule.

**Cost.** In the second case later rounds no longer avoid the omitted set. The first round after the repetitions has no sum to repeat, and still differs from the possible sets by 3 sites.
The original case therefore counts 12 sites in six rounds and 9 in the seventh. That round protects a step that a dropout has changed.

**Test.** `test_revert_after_an_earlier_change_of_layout_counts_every_site`.
