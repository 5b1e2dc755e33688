# SEC-68: `--set sample_size` in an enrollment skips the disclosure check

Fixed for the commands. The check still assumes that every enrolled site runs the job.

- **Found by:** an independent test of privacy, run by a model.
- **How it showed:** With two jobs and 800 sites, `authority add --set sample_size=801` succeeded without a note, although `settings set` refused that value.
- **Cause:** Only `change_policy` compared the samples before and after a change, and only those of one job.
- **Fix:** `approve` and `add` make the same comparison, for the sample sizes of all jobs, and have `--accept-disclosure`. A revocation is never refused, and its
  note now covers all jobs too.
- **Tests:** `test_enrollment_that_raises_the_sample_needs_acceptance` and `test_revocation_warns_about_the_sample_of_a_further_job` in
  `tests/administration/test_job_disclosure.py`.

## Open: sites that do not run the job

If only 600 of 2,400 sites run a job with samples of 600, every sample is the same, but the check passes.

The authority cannot decide this when it signs. No site runs a job before it exists, and a revert is usually made while the job is paused or its sites are
failing. Only the leader knows the candidates, at each draw. It would have to store whether each base and each job was accepted, wait whenever too few sites are
connected, and offer a command to accept later. That would stop a large federation's further jobs during any wide outage, so it was not built.

`test_new_base_needs_acceptance_if_only_one_sample_of_sites_runs_the_job` in `tests/protocol/test_disclosure.py` is an expected failure.
