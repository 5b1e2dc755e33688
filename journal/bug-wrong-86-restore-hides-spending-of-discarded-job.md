# WRONG-86: the report omitted the spending of sites whose job a restore had discarded

- **Found by:** an independent test of the privacy fixes, run by a model.
- **How it showed:** `privacy report` showed epsilon 0 instead of 3.54 for connected sites.
- **Cause:** An own count travels in a job's `Report`, and a node dropped the reports for a job that the federation lacks.
- **Fix:** The node passes their counts to the leader in `EventBatch.spent_rhos`, which belongs to no job. Each heartbeat repeats them, so an election loses none.
- **Rejected:** Passing them as reports of the default job, which would replace the rates and the eligibility of a site that runs that job too.
- **Cost:** About 12 bytes between nodes for each heartbeat of such a site.
- **Test:** `test_leader_records_the_spending_of_a_site_whose_only_job_is_unknown` in `tests/deterministic/test_jobs.py`.
