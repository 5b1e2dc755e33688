# HANG-78: a power loss during the first promotion after an override (open)

**Found by.** A lead that a model reproduced on three real replicas.

**How it showed.** After `recover` on A, each write to A's log was delayed by 100 ms, and all replicas were killed when the learner B had
the entry of its promotion and A did not. A then waited as a disk that predates the members, and B found no leader in 90 s. No reason named
a step. Seven power losses around the promotion with equal logs all healed.

**Cause.** etcd's leader sends an entry while it writes it. Until A records a second voter, up to about 0.25 s after the promotion, two histories
give the same reports: A lost an unsynced entry, or A and B acknowledged writes and A returned on a snapshot. A could elect itself
in the second, and discard those writes.

**Options.** None was built, because each changes the admission rule or its inputs, and needs a new proof.

| Option | Obstacle |
| --- | --- |
| B overrides as the last voter | That rule requires a majority of usable disks, and only B's is. |
| A serves only after B has recorded a barrier, so that a B without one proves the first history | A's shorter log must also be admitted beside B's. |
| B's disk is unusable until its first barrier | If the promotion was committed, A then has no quorum, which is the more frequent case. |

**Change.** The reason names the procedure for a quorum loss. `recover` on B ends the wait, and loses no record.

**Tests.** `test_wait_after_a_power_loss_during_the_first_promotion_names_a_step_that_ends_it`.
`test_override_completes_after_a_power_loss_during_the_first_promotion` is expected to fail.
