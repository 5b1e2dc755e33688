# LOSS-18: two of five replicas committed versions

**Found by.** An independent test of storage, run by a model.

**How it showed.** With one voter evicted or abandoned as a learner, a second rejoin left three voters.

**Cause.** A rejoin removed its old member without counting the voters, and nothing ordered two removals.

**Fix.** All removals go through `remove_member`. It claims the member in an etcd key by compare-and-swap, and only while every
replica has a voter. A second voter becomes a placeholder with an unreachable address. After an override, three of five get a
placeholder before they serve, since they too could commit with two.

**Test.** `test_rejoin_beside_a_removed_member_keeps_four_of_five_voters`, `test_concurrent_removals_remove_one_voter` and
`test_three_of_five_serve_after_an_override_and_need_each_other`.

**Cost.** One more write for each removal.
