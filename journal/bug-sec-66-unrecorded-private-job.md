# SEC-66: a restored authority signs a task beyond a private job's budget

- **Found by:** a review of the design, by a model.
- **How it showed:** The authority's directory was restored from before a job with epsilon 2. Before `authority sync`, a sum took the sites to epsilon 11.8.
- **Cause:** The check read the jobs from the authority's record, and ignored the cluster's.
- **Fix:** `require_recorded_jobs` refuses unless the record has each job of the cluster with the installed policy or a later one. It precedes every task, every
  new job, and each change of a privacy key, an evaluation key or `sample_size`, except in a revocation. The leader also applies
  [the rule](bug-sec-64-scheduled-evaluation-exact.md) itself, which covers `--offline` changes and a job that is created after the signature.
- **Kept on purpose:** A recorded job that the cluster does not list still counts, because a dishonest node could hide a private job. After a failed creation of a
  private job, exact sums therefore need `--exact`.
- **Cost:** One status request for each job in those commands.
- **Tests:** `test_restored_authority_decides_nothing_that_depends_on_an_unrecorded_job` and `test_unrecorded_job_delays_no_revocation` in
  `tests/deterministic/test_private_federation.py`.
