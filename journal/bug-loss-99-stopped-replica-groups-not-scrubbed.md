# LOSS-99: nobody scrubbed the archive groups of a stopped replica

**Found by.** An independent test of backups, run by a model.

**Symptom.** A corrupt object stayed for five periods, and both buckets were shown as complete.

**Cause.** The groups were divided among the configured replicas, whether or not they ran or had an `archive.json`.

**Fix.** Every replica schedules every group by the age of its last read, and the division only decides who is first
(`coordinator/archive/scrub_schedule.py`; see [archive-read-log.md](archive-read-log.md)).

**Test.** `test_group_is_read_once_in_a_period` in `tests/coordinator/test_archive_scrub.py`, and the test of a stopped
replica in `tests/integration/test_archive.py`.

**Cost.** For each job, a replica fetches a report from each peer once a minute: about 12 bytes for each group and bucket.
