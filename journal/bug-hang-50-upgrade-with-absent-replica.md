# HANG-50: an upgrade stops a cluster that has one replica down (open)

**Found by.** An independent test of the disk guard, run by a model.

**How it showed.** With C down on 0.2.0, A and B waited for it after their upgrade.

**Cause.** 0.2.0 never removes an absent member, so C is still a voter when A restarts. A and B cannot distinguish these histories:

1. C is down, and A restarts on its current disk.
2. C returned while B was cut off, and committed a write with A. C then went down, and A restarts on a snapshot from before C's return.

B and C are intact in the second, where a quorum of A and B loses the write. The `active_names` of 0.2.0 are the same in both, because
etcd does not enforce them. So A must wait in the first too. Only a removal of C before A stops would differ, and 0.2.0 runs until then.

**Change.** docs/upgrade.md no longer says that any upgraded majority resumes. The reason already names the step: start C or its successor.

**Test.** `test_upgraded_replica_resumes_while_another_is_absent` is expected to fail.

**Review.** A second model checked the two histories. B's own observations do not separate them either: in the second, B is cut off only
for the interval in which A restarts in the first. Only a bound on time could exclude a commit in that interval.
