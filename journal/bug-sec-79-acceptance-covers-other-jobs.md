# SEC-79: the acceptance of one job's discard covered every job

- **Found by:** an independent test of the operator's tools, run by a model.
- **How it showed:** After `recover --version second=0 --accept-disclosure`, the job `default` repeated an opened set with a site that had lost its record. The sums differed by that site's update.
- **Cause:** A fix of [SEC-73](bug-sec-73-restore-forgets-fingerprint.md)'s regression passed the option to every job's state.
- **Fix:** `accepts_unknown_results` follows from the audited discards alone, and only from one that begins at the job's new head. A restore on an empty disk sees no discard. The option then creates a record with an empty range for each job, so that no acceptance is unrecorded.
- **Tests:** `test_discard_keeps_the_revert_and_the_tag_and_can_be_undone` and `test_acceptance_without_a_discard_is_recorded`.
- **Cost:** If one command discards versions of one job while another job has lost versions unseen, the latter may wait for `retry allow`.

## After a repetition

- **Found by:** an independent test of that fix, run by a model.
- **How it showed:** The same command, run twice before the restart, disclosed the same update.
- **Cause:** The second invocation continued from the first one's entry, so it discarded nothing, and its option covered every job.
- **Fix:** Without a discard, `--version` limits the jobs. So do the discards with which the log ends, which also covers a repeated `restore` or `--branch`.
- **Not chosen:** Refusing the repetition, which the manual and the replicas' log advise in several cases.
- **Tests:** `test_repeated_acceptance_covers_no_further_job`, and a repetition in `test_discard_keeps_the_revert_and_the_tag_and_can_be_undone`.
- **Cost:** A job that the option no longer covers may wait for `retry allow`.
