# LOSS-12: etcd restarted on a truncated log and voted

**Found by.** An independent test of storage, run by a model.

**How it showed.** After one zeroed page and a restart of etcd alone, the stores diverged for good.

**Cause.** A verified member's etcd was restarted without admission if any log file existed.

**Fix.** Every start of etcd passes the admission rule, and a member is verified only while that process runs. A log that ends
before its recorded index also counts as evidence, so that the member rejoins.

**Test.** `test_log_that_is_truncated_under_a_running_supervisor_does_not_vote`.

**Cost.** An etcd that exits within 60 s of a peer's failure waits for that peer. Restarts for a revocation or another election
timeout are postponed until they would be admitted.
