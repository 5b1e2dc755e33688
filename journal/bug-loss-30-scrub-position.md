# LOSS-30: the scrub restarted at version 0

**Found by.** An independent test of the operator's tools, run by a model.

**Symptom.** A replica that restarted more often than once in a pass never checked its later versions.

**Cause.** The position was not stored.

**Fix.** It is in `data/scrub.bin`.

**Test.** `tests/coordinator/test_repair.py::test_scrub_continues_after_a_restart`.

**Cost.** One small write a second, without fsync.
