# HANG-21: a lost table prevented both the abort and any new leader

**Found by.** An independent test of storage, run by a model.

**Symptom.** After one flipped bit in a share table, the attempt stayed open for ever. After a restart, the core claimed
20 epochs a second.

**Cause.** Only a loaded view could abort, and a view needed the attempt's tables.

**Fix.** After 30 s of failures, or at the deadline, the leader loads the view without tables and aborts with
`table_lost`. A claim that lacks the roster or the base model logs that and waits 1 s. The head's model is rebuilt
within 5 s of its loss, instead of when the scrub reaches it.

**Test.** `tests/integration/test_lost_files.py::test_attempt_whose_tables_are_lost_aborts_and_is_retried`, and
`test_head_model_is_rebuilt_without_waiting_for_the_scrub`.

**Cost.** Commands wait during those 30 s.
