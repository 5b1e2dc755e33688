# HANG-149: The ledger waits for a revoked member (open)

- **Found by:** A run of the test suite, in which `test_etcd_refuses_an_unrecorded_certificate_of_a_revoked_key` timed out after 90 s. It also reproduces at 3a48a5dd, before the speed work.
- **How it shows:** The core of replica-2 does not answer yet, so a version reduces the ledger's members to replica-0 and replica-1. Replica-0 is revoked before replica-2 has returned. The other two then run, and their supervisors report that they serve, but no commit succeeded in 35 s. The leader logs `the ledger needs 2 of the members replica-0, replica-1, but has no acknowledgement from replica-0`. If replica-2 returns before the revocation, a commit takes less than 1 s.
- **Cause:** The entry that adds replica-2 again needs the acknowledgements of both members, and the revoked key is refused. This is case 1 of HANG-110, with a revocation as the second failure. But here the absent member can never return.
- **Exposure, from reading the code:** The tests store the revocation directly. `authority revoke --node` first requires that a majority of the other replicas are voters of the ledger, if the revoked one runs (`check_running_majority`). So the stall needs `--allow-stall`, or a removal between that check and the revocation's effect, as in the failed test.
- **Remedy:** Start a successor of the revoked replica, with a new key and an empty disk. With real supervisors and etcd, and the tests' core, commits resumed after 2.6 s, all three voted, and the confirmed value was intact (one run on each of the two commits). The node directory was written by `write_node_directory`; the command `coordinator replace` was not run in this state.
- **Tests:** `test_majority_commits_after_one_of_two_ledger_members_is_revoked` is expected to fail. The other tests in `tests/cluster/test_eviction.py` that revoke a replica first wait until all replicas vote.

## Attempts

The candidate rule lets a rebuild count a revoked member as storing the start entry, so that the removed replica can stand in for it.
`RevocationModel` in `tests/cluster/test_revoked_member_model.py` adds it to the search. With A revoked, B the other member and C removed, for 3 replicas and 3 entries:

| Assumption | Result of the exhaustive search |
| --- | --- |
| A's disk never takes part in a rebuild again | No violation in 95,664 states. |
| It can return | A lost write, after 131,126 states. B and C rebuild and release an entry. B's disk is rolled back, C is unreachable, and A's disk returns. A and B rebuild without the entry. |

From reading the code, the disk can return in two ways, so the rule would trade a stall that has a remedy for a silent loss with one faulty disk. It was not adopted.

1. `authority approve --replace-key` admits a new key beside the old `data/`. Nothing binds a ledger to a key.
2. A snapshot of B's whole directory also undoes the revocation there, and A still runs if it has not learned of it. Then both directories hold the same bytes as
   before the revocation, when A and B must restart unaided. No rule on B or C can prevent this.

| Further option | Why not |
| --- | --- |
| The writer removes no member if the remaining ones would need a revoked key | It helps only if C is paused, and is removed between the revocation's commit and its effect. If C restarts instead, the rebuild waits for A although all three are members (case 2 of HANG-110). Not built. |
| Stand in only if the head, which A has stored, records the revocation, and let every rebuild from such a head require C | It may close both ways, because A's own disk then names the revocation. It needs a new field in the entries, a new rule and its own search, and does not cover a revocation that has bypassed the ledger. Not built. |
