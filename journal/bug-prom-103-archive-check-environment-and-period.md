# PROM-103: providers' rules for PUT, `AWS_*` variables, and the scrub's period

**Found by.** Independent tests of the dependencies and of the operator's tools, run by models.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `archive check` passed, and nothing moved to a bucket with Object Lock or without conditional PUT. | The check only listed. Every PUT had `If-None-Match`, and none had a checksum header. | The check writes and reads an object. After status 400 or 501, a write tries the other combinations of the two headers, and keeps the one that works. |
| `AWS_CHECKSUM_ALGORITHM` and similar variables broke the client. | obstore completes its options from the environment, and no argument unsets one. | The process deletes its `AWS_*` variables before it opens a bucket. |
| The scrub took twice its period while the archive grew. | Its cursor wrapped only after the newest group, which kept moving. | Groups are due by the age of their last read; see [archive-read-log.md](archive-read-log.md). |

Rejected: always sending a checksum and never a condition. A server that works today may refuse the checksum, and
without the condition three replicas can leave three billed versions of an object under Object Lock.

**Test.** `tests/storage/test_archive_providers.py`, the test of the environment in `test_archive_buckets.py`, and
`test_no_group_waits_longer_than_the_period`. Both providers' rules were tested only with mocks.

**Cost.** Up to three refused uploads for each destination after a start. The scrub reads 11% more, because it aims at
0.9 periods. Without the permission to delete, each `archive check` leaves 32 bytes in each bucket.
