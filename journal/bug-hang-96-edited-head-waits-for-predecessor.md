# HANG-96: an edited head waits for its predecessor's set

**Found by** an independent test, run by a model, of the retry rule.

**Symptom.** With steps of 3e-5 on weights of 0.1, an edit of the head stopped training after `sample_size` fell from 6 to 5, or while one site was absent.

**Cause.** No site has a record of the head, so the edit looks like a copy of its predecessor.

**Open.** No fix was tried. Ignoring a set that the policy does not admit would expose a site if the replacement does copy the predecessor. Sites need a record of the head.

**Test.** `test_edited_head_does_not_wait_for_the_set_of_its_predecessor`.
