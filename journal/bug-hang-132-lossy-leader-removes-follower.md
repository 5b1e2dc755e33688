# HANG-132: a leader with a lossy network still removed a healthy follower

**Found by.** An independent test of the fix of HANG-101.

**How it showed.** The leader did not hear one follower, and lost 35% of the other packets. It removed that follower and was killed. The two healthy replicas then waited for it.

**Cause.** The request for a relay crosses the leader's own link. Its failure, or 2 s of silence, counted as evidence against the target.

**Fix.** A removal needs an answer: the member's own receipt without an acknowledgement, or a relay's statement that it got no receipt within 1.4 s.
Before, a relay waited as long as the leader did, so its failure and the loss of its reply looked the same. The rule only omits removals, which the model already covers.

**Cost.** A silent replica is removed up to about 1 s later if no offer was in flight when it failed.

**Test.** `test_replica_is_removed_only_after_a_relay_has_answered`.
