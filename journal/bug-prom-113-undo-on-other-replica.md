# PROM-113: before the restart, the undo fails on a replica that did not run the recovery

**Found by** an independent test of the fix of LOSS-88. **Open.**

**Symptom.** After `recover --version 1` on one stopped replica, the undo on another said that nothing was discarded. The restart served version 1.

**Cause.** Only the first replica's disk has the recovery entry, and the command cannot reach it.

**Why no rule fixes it.** The first and the third replica are a majority, and their disks have the same bytes with and without the undo. So they start the recovery unless every recovery waits for all replicas, which the loss of a machine forbids.
A marker on the second disk, or a second recovery entry there, would make the outcome depend on the order of the starts, after an undo that had reported success. Neither was built.

**Failed attempt.** With the first replica running, the undo on the second reads the entry and succeeds. But when the other two then started together, the first and the third formed their majority, and rejected the undo.

**Change.** The command still refuses. Its error and the manual now say to run it where the recovery ran. After the restart it works on any replica that held the versions.

**Tests.** `test_another_replica_undoes_a_recovery_before_the_restart`, which is expected to fail.
