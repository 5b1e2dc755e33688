# PROM-5: a follower's failure dropped complete held uploads as `link_too_slow`

**Found by** an independent test of scale, run by a model.

**Cause.** The failover extended the phase for another site. The held uploads passed their own deadline with 0 bytes left, which counted as
late.

**Fix.** An upload that a node holds is never late, and counts whether or not its site is awaited.

**Test.** `test_held_upload_counts_while_a_failover_extends_the_phase` in `tests/faults/test_leader_deadlines.py`.

**Cost.** None.
