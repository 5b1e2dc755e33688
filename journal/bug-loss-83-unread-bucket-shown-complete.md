# LOSS-83: a bucket that had failed every read-back was shown as complete

**Found by.** An independent test of the operator's tools, run by a model.

**Symptom.** After a rolling restart, a bucket that corrupts what it stores was complete on every replica. The documented
removal of the old bucket then lost versions.

**Cause.** Completeness meant that a listing had the right sizes, and that no failure was in memory. A restart or a
changed policy forgot the failures, and an object that another tool had copied was never read.

**Fix.** Each replica stores which groups it has read from which destination, and which files have failed since
(`coordinator/archive/read_log.py`; the options are in [archive-read-log.md](archive-read-log.md)). Only that makes a
destination complete.

**Test.** `tests/coordinator/test_archive_scrub.py`.

**Cost.** Each replica reads the whole archive once after the upgrade, after a recovery and after the loss of its disk.
