# HANG-96: an edited head waits for its predecessor's set

**Found by** an independent test, run by a model, of the retry rule.

**Symptom.** With steps of 3e-5 on weights of 0.1, an edit of the head stopped training after `sample_size` fell from 6 to 5, or while one site was absent.

**Cause.** No site has a record of the head, so the edit looks like a copy of its predecessor.

**Open.** A prototype made the origin's set only possible if the origin has no recorded successor. In 100 simulated histories of 5 sites with steps of 1e-4, the rounds that waited after
an edit of the head fell from 43 to 8. But after an edit of its predecessor, the histories that leak rose from 1 to 42, so it was not added. Sites need a record of the head; that was not tried.
On real processes, `secagg status` names `secagg retry allow` as the remedy.

**Test.** `test_edited_head_does_not_wait_for_the_set_of_its_predecessor`.
