# HANG-49: after a removal, one lost disk needs an override (open)

**Found by.** An independent test of the disk guard, run by a model (`guard/removed_replica_then_lost_disk`).

**How it showed.** C was down for 75 s, B lost its disk, and both returned. The cluster waited, where 0.2.0 healed. While B was down,
the reason advised a successor, which does not end the wait.

**Cause.** After C's removal, etcd's voters are A and B, and a change of members needs both. Safety does not force this wait,
because A holds every write. But resuming needs an automatic `--force-new-cluster`, and running today's override unattended is unsafe.
With B unreachable, A and C cannot distinguish these histories:

1. A has just become a cluster of one, and nobody has joined it.
2. B joined it and both published. A was then rolled back to the state of the first history.

The rule starts A in both (`test_snapshot_from_the_moment_of_an_override_forms_no_cluster_of_one`), which in the second would lose
versions without an operator. An automatic override would need a second rule, which requires every replica until one has joined,
and a search that models it. That may be possible, and was not built. [disk-guard-rule.md](disk-guard-rule.md) says why absent members are removed.

**Change.** If the other members are no quorum without the absent one, the reason names "Quorum loss". `recover` on A loses nothing.

**Tests.** `test_wait_for_an_absent_member_advises_a_successor_only_if_that_ends_it`.
`test_two_intact_disks_resume_after_a_removal_and_a_lost_disk` is expected to fail.
