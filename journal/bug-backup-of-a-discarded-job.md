# A backup that holds a discarded job only said "has no job"

**Symptom.** After `restore --version JOB=none`, `backup` into a directory that holds that job failed with `the federation has no job=...`, and named no remedy.

**Cause.** The run requests the head of every job in the previous index, and passed the node's refusal on.

**Fix.** It now says which versions the directory holds, and to keep it and back up to a new one. That is the rule for any discarded version.

**Why it does not continue the directory.** A backup has one index and one chain. The next run would write both without the job,
so a timer would make the job's last copy unrestorable, although its blobs stay.

**Test.** `test_one_jobs_versions_are_discarded_only_on_request` checks the message, that the old directory still verifies with the job, and that a new one works.
