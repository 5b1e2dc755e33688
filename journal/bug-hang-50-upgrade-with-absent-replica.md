# HANG-50: an upgrade stops a cluster that has one replica down (fixed for 0.3.0; impossible for earlier releases)

**Found by.** An independent test of the disk guard, run by a model.

**How it showed.** With C down on 0.2.0, A and B waited for it after their upgrade.

**Cause.** 0.2.0 never removes an absent member, so C is still a voter when A restarts. A and B cannot distinguish these histories:

1. C is down, and A restarts on its current disk.
2. C returned while B was cut off, and committed a write with A. C then went down, and A restarts on a snapshot from before C's return.

B and C are intact in the second, where a quorum of A and B loses the write. The `active_names` of 0.2.0 are the same in both, because
etcd does not enforce them. So A must wait in the first too. Only a removal of C before A stops would differ, and 0.2.0 runs until then.

**Fix.** 0.3.0 removes a replica after 60 s and records that in `guard.json`. The migration now needs only the members of the most recent
record, as a restart of 0.3.0 does. Before that removal, and from 0.1.0 and 0.2.0, the argument above holds, so it waits and names the step.

**Tests.** `test_upgrade_completes_without_a_replica_that_the_previous_release_has_removed`. One run with 3f62261 itself, whose first
replica stayed down, kept all five versions and trained on. That replica later joined, and then stood in for another.

**Review.** A second model checked the two histories. B's own observations do not separate them either: in the second, B is cut off only
for the interval in which A restarts in the first. Only a bound on time could exclude a commit in that interval.
