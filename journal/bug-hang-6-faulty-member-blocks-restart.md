# HANG-6: a full disk kept a healthy replica from restarting

**Found by.** An independent test of storage, run by a model.

**How it showed.** The restarted replica waited for ever with `replicas with longer logs elect a leader first`.

**Cause.** Only one lagging member of three may run before an election. The faulty one held that position for as long as its
supervisor kept restarting etcd.

**Fix.** A member whose etcd has exited no longer counts as running. A waiting member names those that block it, and one of them
that has no leader stops after 8 s. Each turn doubles. The same ends a stuck learner that blocks another rejoin.

**Test.** `test_member_that_reaches_no_peer_yields_to_a_restarted_one`.

**Cost.** With a blocked port, the restart takes about 10 s longer than without. The case's control restarts a replica 8 s after
another was killed, which now waits. See [disk-guard-rule.md](disk-guard-rule.md).

**Correction after a rerun of all cases.** `--blocked-port` failed in 3 of 3 runs: the faulty member reset its turn only once it had a leader, so
the waits were about 8 s, 50 s and over 70 s. The turn now also resets once all its peers serve (`tests/cluster/test_blocking_turns.py`), and the
case passed in 2 of 2 runs. A wait still takes 24 s if that member's etcd has just started, probably because each poll of its status
times out. It took 50 s once, when the next restart came before that member had run again. With another replica down, the turn is not reset.
