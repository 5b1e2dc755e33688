# SEC-69: a discarded job's masked uploads and shares stayed on the disks

**Found by** an independent test of privacy.

**Symptom.** After `recover --version JOB=none` during that job's upload phase, its share tables, masked sums and staged uploads were never deleted.

**Cause.** Only the jobs of the current state have a pruner.

**Fix.** On every node, the default job's pruner also prunes each stored job that the state lacks. It deletes only attempts from before the recovery, so a job that is newer than the node's state is safe.
The files of versions stay, so that `recover` can return to the job.

**Cost.** One listing of those jobs' files at each start of a recovered cluster's core.

**Test.** `test_discarded_job_keeps_only_the_files_of_its_versions`.
