# SEC-64: scheduled evaluations publish exact sums beside a private job

- **Found by:** an independent test of privacy, run by a model.
- **How it showed:** While `secagg evaluate` refused an exact sum, `evaluate_every=1` in another job published one, until the sites' first private upload.
- **Cause:** Only signed tasks considered all jobs. A scheduled request followed from one policy.
- **Fix:** `find_privacy_violation` in `protocol/tasks/permission.py` is now the only rule, and takes the policies of all jobs. The authority applies it to each
  task, and to the evaluations that each changed policy schedules. The leader applies it to the installed policies whenever it starts or resumes a task, and
  records a failure with the remedy before any site is invited.
- **Decisions:** The leader refuses the task and not the policy, because a recorded policy that the cluster refuses would stay pending. Making a job private always
  succeeds, and prints which other jobs' evaluations now fail. A violation that already exists blocks no other change, so it delays no revocation.
- **Not covered:** A dishonest coordinator can still run an evaluation that an earlier policy scheduled, at sites that have made no private upload.
- **Tests:** `tests/deterministic/test_private_federation.py`.
