# LOSS-85: `archive status` omitted jobs and exited with 0

**Found by.** A review of the design, run by a model.

**Symptom.** After a timeout, the table listed 2 of 8 jobs, none with an archived version. The manual then permits
deleting the buckets.

**Cause.** `request_all` discarded failures, and the command accepted any report at all.

**Fix.** `request_all` returns each endpoint's failure. The command fails unless a majority of the replicas reports on
every job that any of them knows, because a single replica may have missed a job or an archived group. It still prints the
rows that it has, and names a silent minority.

The same mistake was in two other places. `authority sync` and the commands that change the roster or the policy turned
a job's failure into a note: they now finish their other steps, and exit with 1. `coordinator replace` accepted a further
job for which no replica answered. `job list`, `privacy report` and `backup` already failed.

**Test.** `tests/administration/test_all_jobs.py`, and the test of a stopped replica in `tests/integration/test_archive.py`.

**Cost.** Without a majority, `archive status --json` prints only the error.
