# SEC-51: undoing an edit that kept the layout exposed a site

**Found by** an independent test, run by a model, of the retry rule.

**Symptom.** The head was replaced by a copy with reset rows, and later restored by a revert. With one dropout among 9 sites, the two rounds gave that site's update in the other rows.

**Cause.** No site has a record of a replaced head. A revert to it was ranked against the records only if one of them had another layout.

**Fix.** It is also ranked if a related model replaced its target version.

**Cost.** A small federation can wait for an absent site after such a revert. Undoing an unrelated replacement with the same layout does not wait.

**Tests.** `test_revert_to_a_replaced_head_exposes_no_site` and `test_undoing_an_unrelated_replacement_does_not_wait_for_a_dropout`.
