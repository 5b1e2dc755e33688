# PROM-20: an attempt can be published after its deadline (open, inherent)

**Found by.** An independent test of storage, run by a model.

**Symptom.** etcd lost its majority while the publishing commit was in its leader's log. The version appeared when the
majority returned, after the deadline.

**Cause.** The deadline is checked before the commit is sent.

**Fix.** None is possible without losing confirmed versions. Take replicas A, B and C, where after the deadline B has
the entry, C lacks it and A is gone. In one history A led, counted B's copy before the deadline, and served the version.
In the other, B's acknowledgment never reached A, so nothing was committed in time. B and C hold the same state in both,
and must keep the version in the first. So they also keep it in the second. A confirming commit only moves the question
to that commit. The late version is correct: its survivor set was certified, and its files were stored, before the
deadline.

**Test.** `tests/coordinator/test_late_commit.py` is an expected failure. It models the delayed commit; only the case
shows it with etcd.

**Cost.** None.
