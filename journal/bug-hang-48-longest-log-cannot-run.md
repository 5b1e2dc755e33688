# HANG-48: the replica with the longest log cannot run etcd (open)

**Found by.** An independent test of the disk guard, run by a model.

**How it showed.** After a power loss, A had one entry more than B and C, and its etcd could not run. No leader was elected, and no reason named a step.

**Cause.** Two histories give the same three reports, and each has a majority of intact disks:

1. A appended entry n + 1, and the power failed before B or C had it.
2. A and B acknowledged entry n + 1, and B's disk was rolled back to n during the power loss.

A quorum of B and C on their own logs loses a write in the second, so no admission rule can start them in the first. Resuming
safely needs a transfer of A's log without its etcd, which was not attempted.

**Change.** The reason says to repair that machine or to start its successor.

**Tests.** `test_wait_for_the_longest_log_names_a_step_that_ends_it`. `test_two_replicas_start_if_etcd_cannot_run_on_the_longest_log` is expected to fail.

**Review.** A second model checked the two histories. They exclude every rule that starts B and C on their own logs, and nothing more:
a transfer of A's files remains possible, and was not built.
