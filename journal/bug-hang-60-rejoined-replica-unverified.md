# HANG-60: a short pause left a rejoined replica unverified

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** A replica had rejoined on a short log, and its etcd paused for 0.8 s at its first snapshot. It kept serving, but applied
no barrier for a successor and never restarted for a revocation.

**Cause.** The check for a learner's lost announcement outlived the promotion, and took the member's own snapshot for the leader's. It
restarted a voter without admission, and cleared `is_verified`, which only an admission sets again.

**Fix.** The check applies only while the disk counts as unusable, which ends before the promotion. The only other restart without admission
checks the log and keeps the flag.

**Test.** `test_pause_at_the_first_snapshot_does_not_restart_a_rejoined_voter`.

**Cost.** None.
