# LOSS-11: a block snapshot voted

**Found by.** An independent test of storage, run by a model.

**How it showed.** The head went from 10 to 4 with two intact disks.

**Cause.** An absent replica could return with the knowledge of one peer only, or vote while it was recorded as absent. A rollback
of that peer erased the only record of it.

**Fix.** A replica is excused only once etcd itself has removed it, and returns only after a quorum has recorded that. See
[disk-guard-rule.md](disk-guard-rule.md).

**Test.** As for LOSS-10, with the same adaptation of the case.

**Cost.** See [disk-guard-rule.md](disk-guard-rule.md).
