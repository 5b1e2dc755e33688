# PROM-102: a second bucket at an existing endpoint made the archive unreadable

**Found by.** An independent test of the operator's tools, run by a model.

**Symptom.** With three buckets at two endpoints, a replica refused `archive.json`, for reads too.

**Cause.** The check required all endpoints to differ, instead of two.

**Fix.** Writes need two different endpoints, and no repeated name or address. Reads need none of that.

**Test.** `test_further_bucket_may_share_an_endpoint` in `tests/storage/test_archive_buckets.py`.

**Cost.** None.
