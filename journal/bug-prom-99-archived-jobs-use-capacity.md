# PROM-99: Archived jobs counted toward the 16, and set the shared timeouts

- **Found by:** An independent test of the limits and a review of the design, run by models.
- **How it showed:** After 15 archived jobs, no further one could ever be created, and the refusal followed the model's replication.
- **Cause:** The limit counted `job_names`, and the timeouts and the expected load covered all states.
- **Fix:** The leader counts the jobs that train, before it copies a model and again at the commit, also when a job leaves the archive. Timeouts, load and the worker count omit archived jobs.
- **Cost:** A second limit of 64 jobs in all, because every entry names each job and every process has its loops.
- **Test:** `tests/deterministic/test_archived_jobs.py`.
