# HANG-49: after a removal, lost disks need an override (fixed for three replicas, open for five)

**Found by.** An independent test of the disk guard, run by a model.

**How it showed.** C was down for 75 s, B lost its disk, and both returned. The cluster waited, where 0.2.0 healed.

**Cause.** After C's removal, etcd's voters are A and B, and a change of members needs both. Safety does not force this wait,
because A holds every write. But resuming needs `--force-new-cluster`, which was unsafe to run unattended while a snapshot could
repeat an override (LOSS-43). [disk-guard-rule.md](disk-guard-rule.md) says why absent members are removed.

**Fix.** A member overrides the others by itself if every replica answers, it is in every quorum, the other members have no usable disk,
and a majority of the disks, its own included, shows no loss. It uses the staged store of `recover`, and changes no record. The search
checks in every state that such a member holds every entry.

**Still open.** Of five replicas, one is removed and two others lose their disks. Two voters of four remain, and neither is in every quorum.
If the two disks return while one voter prepares its override, the other three resume, and the override could discard their writes. That needs
an agreement of both voters before the override, which was not built. `recover` on the more recent of the two loses nothing.

**Tests.** `test_last_voter_forms_a_new_cluster_after_a_removal_and_a_lost_disk`, `test_two_intact_disks_resume_after_a_removal_and_a_lost_disk`
and `test_last_voter_waits_unless_its_disk_must_have_every_write`.
`test_three_intact_disks_of_five_resume_after_a_removal_and_two_lost_disks` is expected to fail.

**Cost.** A copy of the store stays in `data/replaced-TIME`. If A's disk was also rolled back without evidence, two of three disks are
lost, and the cluster now resumes at A's state instead of waiting for the operator. Sites that have seen a later version refuse it.
