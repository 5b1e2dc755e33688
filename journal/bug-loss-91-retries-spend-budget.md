# LOSS-91: retries of a private job spend every site's budget

- **Found by:** a review of the design, by a model.
- **How it showed:** One of three sites withdrew after each report. Eight attempts in 59 s took the others to epsilon 7.77 of 8, and no version was published.
- **Cause:** Rounds retried without a limit. Tasks stopped after two charged aborts, but counted them in the leader's memory, so each election allowed two more.
- **Fix (protocol):** `RetryState.charged_abort_count` counts the private attempts that abort in or after the upload phase, whose commit charges the sites. At 2,
  no attempt opens, and `secagg status` is stalled with the last abort's cause. `secagg retry allow` resets it, as do a version, a new base and a policy without
  privacy. A task's charged attempts are counted from the ledger's records, which now name the task. Both use `MAX_CHARGED_ABORT_COUNT`.
- **Same kind, also fixed:** Each scheduled evaluation was a new task, so one faulty site wasted uploads at every version. `evaluation_abort_counts` in the
  federation's state adds up a job's charged attempts since its last evaluation with a result. From 2 on, none is scheduled until `secagg retry allow`, and
  `secagg status` warns. One attempt of a failed evaluation and two of the next can make that 3.
- **Why `retry allow` and not `resume`:** It needs the authority, whose signature also sets the budget. Its waiver of the retry rule costs a private job nothing,
  because each sum has new noise and is charged.
- **Cost:** Two accidents in one round now need an operator. The search for a site that corrupts sums needs a command for every two attempts.
- **Tests:** `test_scheduled_evaluations_wait_after_two_charged_aborts` and
  `test_job_waits_for_the_operator_after_two_charged_aborts_under_any_leaders` in `tests/protocol/test_spending.py`, and
  `test_private_task_fails_after_two_charged_attempts_under_different_leaders` in `tests/deterministic/test_task_control.py`.
