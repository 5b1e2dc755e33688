# HANG-70: a snapshot from before a rejoin kept the last voter from forming a cluster

**Found by.** An independent test of the fix for HANG-49, run by a model.

**How it showed.** C was removed, and B returned with the disk of its earlier member ID. B's etcd exited every 5 s, and A waited for it.

**Cause.** That disk counted as a usable member, although it can never vote again.

**Fix.** For the last voter, a member whose etcd has been told of its removal counts as a lost disk. Its log is still compared, so the last
voter must have the most recent one. The first fix passed with a block snapshot and failed the original case, because a report named a copied
disk only as a copy. The removal now takes precedence.

**Tests.** `test_last_voter_forms_a_new_cluster_beside_an_earlier_member` and
`test_last_voter_overrides_an_earlier_member_only_with_the_most_recent_log`. The search has no member IDs, and does not cover this.

**Cost.** None.
