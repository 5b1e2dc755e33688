# HANG-149: The ledger waits for a revoked member (open)

- **Found by:** A run of the test suite, in which `test_etcd_refuses_an_unrecorded_certificate_of_a_revoked_key` timed out after 90 s. It also reproduces at 3a48a5dd, before the speed work.
- **How it shows:** The core of replica-2 does not answer yet, so a version reduces the ledger's members to replica-0 and replica-1. Replica-0 is revoked before replica-2 has returned. The other two then run, and their supervisors report that they serve, but no commit succeeded in 35 s. The leader logs `the ledger needs 2 of the members replica-0, replica-1, but has no acknowledgement from replica-0`. If replica-2 returns before the revocation, a commit takes less than 1 s.
- **Cause:** The entry that adds replica-2 again needs the acknowledgements of both members, and the revoked key is refused. This is case 1 of HANG-110, with a revocation as the second failure. But here the absent member can never return.
- **Exposure, from reading the code:** The tests store the revocation directly. `authority revoke --node` first requires that a majority of the other replicas are voters of the ledger, if the revoked one runs (`check_running_majority`). So the stall needs `--allow-stall`, or a removal between that check and the revocation's effect, as in the failed test.
- **Likely fix, not attempted:** The writer removes no member if the remaining ones would need a revoked key. That only narrows the window. To close it, the supervisors would rebuild without a revoked member. HANG-110's counterexample relies on that member's return, so a revocation may make this safe. The search in `tests/cluster/rebuild_model.py` has to show that first.
- **Remedy:** Start a successor of the revoked replica, with a new key and an empty disk. With real supervisors and etcd, and the tests' core, commits resumed after 2.6 s, all three voted, and the confirmed value was intact (one run on each of the two commits). The node directory was written by `write_node_directory`; the command `coordinator replace` was not run in this state.
- **Tests:** `test_majority_commits_after_one_of_two_ledger_members_is_revoked` is expected to fail. The other tests in `tests/cluster/test_eviction.py` that revoke a replica first wait until all replicas vote.
