# PROM-30: without a quorum, reads end when the survivor restarts (open)

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** With two of three replicas stopped, `model list`, `model get` and `backup` failed after the third or its etcd
restarted.

**Cause.** Manifests are only in etcd, which answers nothing after a start until it has a quorum. The disk guard does not start it
either.

**Fix.** None. A second copy of the manifests would allow reads, but a restarted replica cannot know that its disk is current, and
must catch up before it answers. A new reader would take an old head for the newest. `coordinator recover` makes the disk
readable, once a majority has joined it.

With B and C absent, A cannot distinguish a restart on its current disk, which ends at version n, from a restart on a snapshot of
that state after it had served version n + 1. An answer in the second history goes backward, and a backup would silently lack a
published version. Reads of an explicitly named version would be safe in both, but need that second copy, which was not built.

**Test.** `test_survivor_answers_local_reads_after_a_restart_without_a_quorum` is an expected failure.

**Cost.** Nothing is lost.

**Review.** A second model checked the two histories, which hold for reads of the newest version. Reads by number are not safe in a third:
B and C were recovered at an earlier version while A was down, and published that number again. Only reads by digest would be.
