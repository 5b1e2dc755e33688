# LOSS-10: files that rsync put back voted

**Found by.** An independent test of storage, run by a model.

**How it showed.** Two replicas served version 5 although version 12 had been published.

**Cause.** Safety depended on recognizing a copy by the inode of `anchor`, which an incremental restore skips.

**Fix.** Safety no longer depends on any evidence. See [disk-guard-rule.md](disk-guard-rule.md).

**Test.** `test_rollback_to_before_a_removed_holder_returned_keeps_the_write`,
`test_returning_replica_waits_for_the_peer_that_failed_meanwhile`, and the search in `tests/cluster/test_admission.py`. The case
needs the holder to return beside one running replica, which is now refused. It was adapted to start the third replica for that
moment.

**Cost.** See [disk-guard-rule.md](disk-guard-rule.md).
