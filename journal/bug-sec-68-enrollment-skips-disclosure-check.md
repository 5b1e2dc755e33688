# SEC-68: `--set sample_size` in an enrollment skips the disclosure check

Fixed for the commands, and for jobs that few of the enrolled sites run. Some checks still count every enrolled site.

- **Found by:** an independent test of privacy, run by a model.
- **How it showed:** With two jobs and 800 sites, `authority add --set sample_size=801` succeeded without a note, although `settings set` refused that value.
- **Cause:** Only `change_policy` compared the samples before and after a change, and only those of one job.
- **Fix:** `approve` and `add` make the same comparison, for the sample sizes of all jobs, and have `--accept-disclosure`. A revocation is never refused, and its
  note now covers all jobs too.
- **Tests:** `test_enrollment_that_raises_the_sample_needs_acceptance` and `test_revocation_warns_about_the_sample_of_a_further_job` in
  `tests/administration/test_job_disclosure.py`.

## Sites that do not run the job (K38)

If only 600 of 2,400 sites run a job with samples of 600, every sample is the same, but the check passes.

The authority cannot decide this when it signs. No site runs a job before it exists, and a revert is usually made while the job is paused or its sites are
failing. Only the leader knows the candidates, at each draw. It would have to store whether each base and each job was accepted, wait whenever too few sites are
connected, and offer a command to accept later. That would stop a large federation's further jobs during any wide outage, so it was not built.

**Fix.** The first verdict overlooked the job's history. Two sums on one model expose a site only if the *earlier* sample came from few sites, and the earlier
samples are on record, whether the job is paused or not. `model revert`, `model replace` and `job create` now count the distinct survivors of the job's last 8
versions, or its eligible sites if those are more. (Subtracting only the closed sites came first; an independent test then passed the check with sites that have no trainer.) For a further job, the existing jobs' counts suffice: if their samples vary, no sample of the new job
matches one. `test_command_counts_only_the_sites_that_run_the_job` shows it.

**Cost.** These commands read 8 certificates, unless the roster alone already decides. A job with one or two versions needs `--accept-disclosure` during a wide outage.

**Open.** A job without a version has no record, and its sites may not have started, so it counts as run by all. `recover` and `restore` run without a leader, and
changes of `sample_size` and the roster compare rosters only. `test_new_base_needs_acceptance_if_only_one_sample_of_sites_runs_the_job` in
`tests/protocol/test_disclosure.py` is an expected failure for the first.
